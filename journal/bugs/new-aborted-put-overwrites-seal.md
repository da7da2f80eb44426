# A shard stayed red after MinIO had overwritten a seal

**Found by** `history_has_no_violation_under_every_kind_of_fault` on MinIO, once, on a busy machine. One segment "was put back after the log had been sealed", although nobody had put it back. No write was lost.

**Cause.** The conditional PUT of MinIO (RELEASE.2025-01-20) is not atomic if its client disconnects. In an experiment, one `If-None-Match` PUT was aborted within 3 ms, and a second one was sent at once.
In 32 of 14,422 attempts the second got 200, and the object then held the first one's content. Without the abort, that never happened.
A fenced owner dropped its uploads while its successor wrote the seals, and every replaced seal counted as an operator's repair. The store of the failed run was not kept, so this cause is inferred.

**Wrong guesses.** The review found no way to lose or misrecord `epoch_ends`. A PUT that arrives after the seal never overwrote it, and delaying MinIO's renames did not provoke the race.

**Fix.**
1. A dropped conditional PUT of up to 1 MiB continues for 1 s (`store_client/transport.rs`). That also protects the manifests and the lease.
2. A kill or the network can still close the connection. A replaced seal therefore makes the shard red only if a later segment shows that it was durable, if no seal of the epoch remains, or if the store dates it over 5 s after one (`repair.rs`).
   Otherwise the segment is logged, and kept forever in the seal's place. Its content alone cannot decide this: a last segment looks the same whether or not it was acknowledged.

**Regression.** At first, segments over all seals also counted as aborted. The logs audit put back 8 acknowledged segments that had been in flight together, and health stayed green.
`concurrent_segments_that_are_put_back_over_all_seals_are_reported` failed in 4 of 4 seeds. If MinIO's race replaces an epoch's only seal, the shard is therefore still red.

**Limit.** Such a store still violates the assumption of atomic conditions. If a connection breaks during the race, an aborted seal could overwrite a segment, or an aborted manifest a claim. Neither was seen.

**Tests.** `aborted_put_that_overwrites_a_seal_needs_no_repair` and `cancelled_conditional_put_keeps_its_connection_until_a_timeout` failed before. `single_segment_that_is_put_back_after_the_seal_is_reported` is the counterpart.

**Cost.** An abandoned PUT holds its connection for up to 1 s more. Last segments without any proof that are put back within 5 s of the seal are [only kept, logged and named by `inspect`](new-segment-returns-just-after-seal.md).
