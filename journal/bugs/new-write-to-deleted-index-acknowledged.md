# A coordinator with a stopped clock acknowledged a write to a deleted index

**Found by** the ledger audit, also on the released version. The coordinator owned the index's only shard, and was paused with a stopped clock while the index was deleted and created again.
It then answered 201 for a row that never existed.

**Cause.** A deleted index has no seals, so the former owner's PUT succeeded. The acknowledgement rested on a publication, which needs only the lease's time.

**First fix.** A gateway acknowledged a write only once it had a view that was requested after the write began, and that has the index or its descendant. Views are confirmed without a clock.
Writes request one at most every 20 ms while they commit, share those of queries, and otherwise wait for one at their end. On the coordinator itself the view must follow the commit, which covers a write that is in flight across the pause.
Requiring that on every node was tried, and exceeded the limit of messages per write in `message_counts.rs`. The audit's write now gets 504 in 4 of 4 attempts.

**Test.** `replaced_coordinator_with_a_stopped_clock_acknowledges_no_write_to_a_deleted_index` (simulation) failed on 13 of 16 seeds without the confirmation.

**Cost.** A write can take one more round trip to the coordinator. On a single node every write waits for a GET of the store. Neither was measured.
A write that commits just before its index is deleted, or just before its gateway is cut off for 10 s, gets 504.

**What remained.** Voters that were all paused with the coordinator confirm its views, as for [reads](new-all-voters-stale-read.md).

**Second fix.** Unlike a read, a write needs the store anyway. Each one now waits for a GET of the lease record that started after it did, and until its gateway has a catalog at
least as new as the record's. That catalog must have the index or its descendant (`gateway/commit_confirmation.rs`). The GETs are shared, one per 10 ms, and run beside the WAL's PUTs.
After 100 ms the gateway also asks the coordinator, which answers once a renewal that it sent afterward has succeeded, so a gateway without the store still takes writes.
Neither depends on a clock, a voter or a process id. Writes no longer request views, except after their commit on the coordinator.

A write that started before the deletion can still be acknowledged after it. The two are concurrent, so the write is ordered first, and the deletion removes it.

**Not built.** Sealing the logs before a deletion. Other clients see a deletion as soon as it is durable, so the seals would have to precede it and stop any takeover in between.
A paused process can resume at any time, so they could never be collected.

**Tests.** Without the second fix, `all_voters_with_stopped_clocks_acknowledge_no_write_to_a_deleted_index` and `write_to_a_deleted_index_is_not_acknowledged_while_gets_of_the_lease_fail` each fail in 16 of 16 seeds.
So does `writes_continue_while_all_gets_of_the_lease_fail` without the request to the coordinator. `confirmation_of_a_late_commit_ends_within_the_outcome_timeout` used to block
the requests for a view, and now blocks both new paths, with the same limits. The seeded defect is `unconfirmed-commit`.

**Its cost.** Up to 100 GETs a second per node that takes writes. In the simulation (GETs of 10-30 ms, PUTs of 20-80 ms, 1 and 3 nodes, 5 and 500 writes/s), the writes' p50 and p99 were the same with and without the wait.
Below cluster version 3 the coordinator cannot confirm a round; see [the regression](new-upgrade-gateway-without-store.md).
