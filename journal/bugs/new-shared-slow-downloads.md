# Equally slow downloads made a standby unhealthy (open)

**Found** from a fixer's untried lead. With a delay of 3 s on every node's downloads, 4 of 4 simulated seeds had a diagnosis. It was not tried on real processes.

**Cause.** Only a standby downloads flushed files, so it has a backlog while its owner has none. The rule for download lag took that for a fault of the standby.

**Attempt, undone.** A standby with a backlog had a peer repeat a read that was 0.75 s overdue, and its pressure was no symptom if that one was as late. The failover tester then stopped all writes of an index, with
green health: its standby could not download at all, while the peers needed 1.2 s. That is worse than the wrong diagnosis. A fix has to compare the two durations.

**Tests.** `known_issue_equally_slow_downloads_make_a_standby_unhealthy`, and `test_writes_continue_if_only_the_standby_cannot_download_from_a_slow_store` for the regression.
`standby_with_the_only_slow_downloads_is_unhealthy` delays by 8 s: with 3 s, 5 of 16 seeds have no diagnosis.
