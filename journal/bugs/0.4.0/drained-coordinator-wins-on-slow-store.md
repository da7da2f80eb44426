# A drained coordinator won every election on a slow store (partly fixed)

- **Found by:** a developer, in the log of the expected failure for [a slow election](../new-slow-election-after-drain.md).
- **Symptom:** GETs of `cluster/state` take 1.3 s, PUTs 0.6 s, and the coordinator drains. It resigned and was elected again five times, until the fault ended. Each time there was no coordinator for 3.5 s.
- **Cause:** the other nodes' first read misses the release, so their claim fails. With its read-back and the next read, they need over 4 s. The drained node yielded for a fixed 2.8 s.
- **Fix:** a draining or unhealthy node yields to a better one for four times the duration of its own last read of the record, if that exceeds 1.4 s. The delay affects only availability.
- **Test:** `drained_coordinator_yields_to_nodes_that_read_the_lease_slowly` failed in 8 of 8 seeds without it.
- **Cost:** the one election is longer: the slowest search takes 7.4 s instead of 5.9 s. If reads take over 0.35 s and the better nodes are dead, the election waits for those four reads too.

**Still open.** That search exceeds the bound of 3 s: `known_issue_coordinators_drain_with_a_slow_lease_key_delays_searches`. The release, a successor's read and claim, and the GET that confirms a search are sequential, and take 3.8 s.

**Failed attempt.** The request for a succession, which a coordinator on a slow store omits, was sent regardless, and stayed valid for 3.4 s instead of 0.4 s on both nodes. The slowest search still exceeded 3 s in 5 of 8 seeds, in which it took 7.8-8.6 s.
