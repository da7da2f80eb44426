# A coordinator with a stopped clock acknowledged a write to a deleted index (open if all voters are paused)

**Found by** the ledger tester, also on the released version. The coordinator owned the index's only shard, and was paused with a stopped clock while the index was deleted and created again.
It then answered 201 for a row that never existed.

**Cause.** A deleted index has no seals, so the former owner's PUT succeeded. The acknowledgement rested on a publication, which needs only the lease's time.

**Fix.** A gateway acknowledges a write only once it has a view that was requested after the write began, and that has the index or its descendant. Views are confirmed without a clock.
Writes request one at most every 20 ms while they commit, share those of queries, and otherwise wait for one at their end. On the coordinator itself the view must follow the commit, which covers a write that is in flight across the pause.
Requiring that on every node was tried, and exceeded the limit of messages per write in `message_counts.rs`. The tester's write now gets 504 in 4 of 4 attempts.

**Test.** `replaced_coordinator_with_a_stopped_clock_acknowledges_no_write_to_a_deleted_index` (simulation) failed on 13 of 16 seeds without the confirmation.

**Cost.** A write can take one more round trip to the coordinator. On a single node every write waits for a GET of the store. Neither was measured.
A write that commits just before its index is deleted, or just before its gateway is cut off for 10 s, gets 504.

**Open.** Voters that were all paused with the coordinator confirm its views, as for [reads](new-all-voters-stale-read.md):
`known_issue_all_voters_with_stopped_clocks_acknowledge_a_write_to_a_deleted_index`. By the code, a write in flight is also acknowledged
if another node is its gateway, and is paused together with the coordinator and all its owners. Sealing the logs before a deletion returns, and keeping the seals, would close both. It was not tried.
