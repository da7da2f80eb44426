# A segment that returns just after its seal is only logged (open)

**Found by** reading the [fix of a false alarm](new-aborted-put-overwrites-seal.md). The last segments of a log are lost without any proof, a takeover seals the log, and they are put back within 5 s. The shard stays green without their writes.

## Fixed: old segments that return with their original date

**Cause.** Each segment that the store did not date over 5 s *after* the seal counted as an aborted PUT. An undeleted version in a versioned bucket, or a restored data directory, keeps its date. It was therefore only logged, however late it returned.

**Fix.** A racing PUT is also dated at most 60 s *before* the seal, because its writer abandons it then.

**Test.** `segment_that_is_put_back_with_its_original_time_is_reported` failed in 4 of 4 seeds before the fix.

## Fixed: recent segments that return with their original date while an owner runs

**Found by** the storage tester, on a versioned MinIO bucket. The takeover followed the write by 24 s, and the segment was undeleted 20 s later. Health stayed green with 1 of 31 rows.

**Cause.** An original date says nothing about the time of the return, and most takeovers follow the last write within 60 s. The test of the first fix waited 120 s.

**Fix.** An owner remembers each end seal that it has listed more than 5 s after its start (`SealMonitor`). No race reaches that far, so a segment that replaces such a seal was put back.
The owner writes it again unchanged, with `If-Match`. Its new date gives later owners and `inspect` the same result, without a new stored field.

**Rejected.** A window of 5 s before the seal would still miss a fast failover. It would also make a shard red if MinIO stalls between dating an aborted PUT and finishing it, before the seal is written.

**Tests.** `recent_segment_that_is_undeleted_is_reported_also_after_a_restart` failed before the fix. `aborted_put_that_lands_after_the_first_collection_needs_no_repair` is the counterpart.

**Cost.** One GET and one PUT for each such segment, and no request otherwise. An aborted PUT that the store finishes more than 5 s after the seal now makes the shard red whatever its date.

## Open: recent segments that return with their original date before an owner has listed the seal

The record is in memory. An idle owner makes it about 18 s after its start, and later on a node with many shards. A segment that is undeleted before that, or that no owner with the record has seen, is only logged.
This can be fixed: the first owner would have to list the seal after 5 s and store that it has. That adds requests to each takeover and a stored field, and was not built.
`known_issue_recent_segment_that_is_undeleted_without_an_owner_is_only_logged` shows it.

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
