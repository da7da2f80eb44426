# A segment that returns just after its seal is only logged

**Closed in 0.3.0** by 54f6e1fb ("Name every segment behind a seal in health"), which ended its expected failure. The text below is from before that.

**Found by** reading the [fix of a false alarm](new-aborted-put-overwrites-seal.md). The last segments of a log are lost without any proof, a takeover seals the log, and they are put back within 5 s. The shard stays green without their writes.

## Fixed: old segments that return with their original date

**Cause.** Each segment that the store did not date over 5 s *after* the seal counted as an aborted PUT. An undeleted version in a versioned bucket, or a restored data directory, keeps its date. It was therefore only logged, however late it returned.

**Fix.** A racing PUT is also dated at most 60 s *before* the seal, because its writer abandons it then.

**Test.** `segment_that_is_put_back_with_its_original_time_is_reported` failed in 4 of 4 seeds before the fix.

## Fixed: recent segments that return with their original date while an owner runs

**Found by** the storage audit, on a versioned MinIO bucket. The takeover followed the write by 24 s, and the segment was undeleted 20 s later. Health stayed green with 1 of 31 rows.

**Cause.** An original date says nothing about the time of the return, and most takeovers follow the last write within 60 s. The test of the first fix waited 120 s.

**Fix.** No race reaches further than 5 s, so a segment that replaces a seal which an owner has listed after that was put back. At first the owner kept that record in memory.

**Rejected.** A window of 5 s before the seal would still miss a fast failover. It would also make a shard red if MinIO stalls between dating an aborted PUT and finishing it, before the seal is written.

**Tests.** `recent_segment_that_is_undeleted_is_reported_also_after_a_restart` failed before the fix. `aborted_put_that_lands_after_the_first_collection_needs_no_repair` is the counterpart.

**Cost.** An aborted PUT that the store finishes more than 5 s after the seal now makes the shard red whatever its date.

## Fixed: recent segments that return with their original date while no owner runs

**Cause.** The record ended with its owner, and an idle owner made it only after about 18 s, or later on a node with many shards.

**Fix.** 5 s after its takeover, an owner lists the log in the background and stores `<seal path>-confirmed` beside each end seal (`seal_markers.rs`). Garbage collection adds missing markers.
Later owners and `inspect` see them in the listings that they make anyway. The record in memory and the rewriting of the segment are gone.

**Rejected.** A member of the manifest: [`dd3df4c` drops it](new-upgrade-drops-epoch-ends.md). Earlier releases ignore the marker, whose name is no sequence.

**Tests.** `recent_segment_that_is_undeleted_without_an_owner_is_reported` replaces the expected failure, and failed in 6 of 6 seeds. `aborted_put_needs_no_repair_after_a_restart` is the counterpart.
On a versioned MinIO bucket, with an owner that was killed after 6 s, health was green before the fix and is red after it.

**Cost.** One LIST per takeover, and one PUT and one object of 9 bytes per epoch. An idle shard now also turns red for an aborted PUT that the store finishes 5-18 s after the seal.

**Limit.** An owner knows a seal's age only from its own start. If each owner since the seal has run for under 5 s, there is no marker.

## Why a return within 5 s cannot be fixed

Take two executions with the same owner O, which sends the segment S for position p at time t.

| Step | A: an acknowledged segment | B: an aborted PUT |
|---|---|---|
| 1 | The store saves S. O answers the client | The store holds the PUT. The client gets no answer |
| 2 | O stops before its next segment and before another node hears of S, and its cache is lost | The same |
| 3 | The store loses S | |
| 4 | A successor finds p absent, writes seals from p on, and records the end | The same |
| 5 | At time u, the operator puts S over the seal | At time u, MinIO finishes the PUT over the seal |

S was built before step 1, so its bytes are the same in both, and so is any header or checksum that a new format could add. After step 3 the stores are equal, and step 5 gives S the same content, ETag and date.
Every surviving node has received the same messages. Only the client knows the difference. A node's decision depends on nothing else, so it is the same in A and B:

- **Red** in A is red in B. That is the false alarm that happened, and no write is lost in B.
- **A replay** in A is one in B. After step 4 the successor reports the batches of S as aborted, so a gateway may send them again or answer that they were never applied. A replay would apply them twice or against that answer, and [after later writes](loss-17-restore-order.md) no order fits.
- **A record of the acknowledgement** would separate them only if it were durable before O answers. It would then be part of what step 3 loses. The segment that follows within 0.5 s is such a record: if it returns too, the shard is red at any time.

Only u can separate them, since the race does not reach far from the seal's PUT. The limit of 5 s uses that. A narrower one would trade this case for the false alarm, and cannot remove it.
The argument needs equal dates and equal observations, so it does not cover the undeleted segments above.

**An idea that was rejected.** The prepare timestamps in S could show that it is much older than the seal. But an owner that was paused sends an old segment too, and they come from a node's clock, not the store's.

`known_issue_segment_that_returns_just_after_the_seal_is_only_logged` is execution A. It performs the same store operations as `aborted_put_that_overwrites_a_seal_needs_no_repair`, which requires green.
