# Equally slow downloads made a standby unhealthy

**Closed in 0.3.0** by 472b6bcc ("Blame a node for the store only after a paired comparison"), which ended its expected failure. The text below is from before that.

**Found** from a fixer's untried lead. With a delay of 3 s on every node's downloads, 4 of 4 simulated seeds had a diagnosis. Real processes show it too.

**Cause.** Only a standby downloads flushed files, so it has a backlog while its owner has none. The rule for download lag took that for a fault of the standby.

**First attempt, undone.** A standby with a backlog had a peer repeat a read that was 0.75 s overdue, and its pressure was no symptom if that one was as late. The failover audit then stopped all writes of an index, with
green health: its standby could not download at all, while the peers needed 1.2 s. That is worse than the wrong diagnosis.

**Second attempt, undone.** The standby timed the peer's read, and its pressure was no symptom while that took 0.75-10 s and its own oldest read was at most 3 times as old and 3 s older.
The standby stayed healthy, so its backlog kept refusing the index's writes. With a delay of 8 s, the failover audit had about 400 writes acknowledged and 36 refused, in stops of over 8 s, against 601 and 0 before.
The wrong diagnosis costs one failover of under 1 s. A fix has to remove the standby's admission pressure as well.

**Tests.** `known_issue_equally_slow_downloads_make_a_standby_unhealthy`. The first attempt's regression is covered by `test_writes_continue_if_only_the_standby_cannot_download_from_a_slow_store` and
`standby_whose_downloads_fail_or_are_far_slower_is_unhealthy_beside_slow_peers`, and the second's by `equally_slow_downloads_refuse_writes_only_briefly`.
Its writes failed in over 25 of 40 seconds with the second attempt, and do in at most 5 without it.
`standby_with_the_only_slow_downloads_is_unhealthy` delays by 8 s: with 3 s, 5 of 16 seeds have no diagnosis.
