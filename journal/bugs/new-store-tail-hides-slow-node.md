# A store with many slow PUTs hid one node's PUT fault

**Closed in 0.3.0** by 472b6bcc ("Blame a node for the store only after a paired comparison"), which ended its expected failure. The text below is from before that.

**Found by** the nodes audit, as a regression of [the rule for erratic clients](new-random-slow-store.md). While 25% of all PUTs took 0.3 s longer, a node whose WAL PUTs hung stopped writes for 12 s,
and one with 80% of its PUTs delayed by 2 s had no diagnosis for over 20 s.

**Cause.** Every node was erratic. The healthy ones reported 3 s as their slowest PUT, and the faulty one its quickest as the median.

**First fix.** A client is erratic from 12 of its last 32 PUTs, instead of 3 of 16. In the simulation:

| Threshold | No diagnosis 5 s after the fault, of 32 seeds: 25% of all PUTs slow | The same, 50% | Wrong diagnosis in 2 minutes, of 24 seeds: 25% or 35% take 2-4 s longer | The same, 50% |
|---|---|---|---|---|
| 3 of 16 | 31 | 32 | 0 | not rerun; 0 of 64 earlier |
| 7 of 16 | 2 | 26 | 0 | 1 |
| **12 of 32** | 3 | 30 | 0 | 1 |
| 14 of 32 | 2 | 21 | 0 | 1 |
| 24 of 64 | 2 | 28 | 0 | 1 |

From about a third of all PUTs, the fault was hidden as before, with every threshold.

**Second fix.** A measurement replaces the constant 3 s. A node with 6 repeated PUTs among its last 32 sends probes without a hedge, one at a time, and an erratic one reports the slowest of the last 10 s.
It keeps the 3 s unless three of them, and a sixth of all, would have been hedged, because a store can delay only other keys. Seconds until the diagnosis, as the median and maximum of 16 simulated seeds:

| All PUTs that take 0.3 s longer | The node's WAL PUTs hang: before | After | 80% of its PUTs take 2 s longer: before | After |
|---|---|---|---|---|
| 25% | 3, 6 | 3, 6 | 3, 4 | 3, 4 |
| 35% | 6, 11 | 4, 5 | 5, 19 | 4, 10 |
| 50% | 11, 12 | 4, 4 | 20 or more | 4, 6 |

With 60% of all PUTs delayed for a minute, none of 12 seeds had a wrong diagnosis, before or after: by 0.3 s, by 0.1-1.5 s (on 2, 3 and 5 nodes), by 0.3 s with a tenth of those by 4 s, or by 0.3 s and 2-4 s in turns.

**Open.** A node with some prompt PUTs reports its quickest as the median, so only its unanswered ones show the fault, and by chance that takes over 5 s. Without the rule for erratic clients, 2 of 96 seeds were late instead of 9.
If the store delays all nodes' attempts by a second or more, a fault is still compared with up to 3 s.

**Tests.** `put_fault_is_usually_diagnosed_within_eight_seconds_while_half_of_all_puts_is_hedged` failed before the second fix. `put_fault_is_usually_diagnosed_in_time_while_a_quarter_of_all_puts_is_hedged` covers the first,
and `known_issue_put_fault_is_diagnosed_late_while_half_of_all_puts_is_hedged` the rest.

**Cost.** A store that delays half of all PUTs by seconds again causes a wrong diagnosis now and then, which costs a failover. While a fifth of its PUTs is repeated, a node sends up to 10 more PUTs a second.
