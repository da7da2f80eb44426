# Equally slow downloads made a standby unhealthy

**Found** from a fixer's untried lead. With a delay of 3 s on every node's downloads, 4 of 4 simulated seeds had a diagnosis. It was not tried on real processes.

**Cause.** Only a standby downloads flushed files, so it has a backlog while its owner has none. The rule for download lag took that for a fault of the standby.

**Attempt, undone.** A standby with a backlog had a peer repeat a read that was 0.75 s overdue, and its pressure was no symptom if that one was as late. The failover tester then stopped all writes of an index, with
green health: its standby could not download at all, while the peers needed 1.2 s. That is worse than the wrong diagnosis.

**Fix.** The standby times the peer's read (`replica/download_comparison.rs`). Its pressure is no symptom only while that read took 0.75-10 s, and its own oldest read is at most 3 times as old and 3 s older.
A read beyond that bound ends the exemption for 10 s. So does a peer that does not answer in 10 s, so a store that serves no downloads still leads to a diagnosis, which lets writes continue.

**Tests.** `equally_slow_downloads_make_no_standby_unhealthy` failed before, and covers 2, 3 and 5 nodes. `standby_whose_downloads_fail_or_are_far_slower_is_unhealthy_beside_slow_peers` and
`test_writes_continue_if_only_the_standby_cannot_download_from_a_slow_store` cover the regression of the first attempt.
`standby_with_the_only_slow_downloads_is_unhealthy` delays by 8 s: with 3 s, 5 of 16 seeds have no diagnosis.

**Cost.** A standby that stays healthy delays writes with its backlog. The table has the mean of 8 simulated seeds, with a fault of 40 s and memtables of 8 KiB.

| Downloads | Acknowledged and refused writes before | After |
|---|---|---|
| All take 3 s longer | 976 and 9 | 842 and 23 |
| The standby's fail, and the others take 2 s longer | 1,001 and 6 | 966 and 15 |
| The standby's fail, and the others take 8 s longer | 1,011 and 6 | 863 and 43 |

Such a standby makes a peer download one chunk at most every 2 s. The comparison needs cluster version 3.
