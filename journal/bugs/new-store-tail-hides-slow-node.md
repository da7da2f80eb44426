# A store with many slow PUTs hid one node's PUT fault (open)

**Found by** the nodes tester, as a regression of [the rule for erratic clients](new-random-slow-store.md). While 25% of all PUTs took 0.3 s longer, a node whose WAL PUTs hung stopped writes for 12 s,
and one with 80% of its PUTs delayed by 2 s had no diagnosis for over 20 s.

**Cause.** Every node was erratic. The healthy ones reported 3 s as their slowest PUT, and the faulty one its quickest as the median.

**Partial fix.** A client is erratic from 12 of its last 32 PUTs, instead of 3 of 16. In the simulation:

| Threshold | No diagnosis 5 s after the fault, of 32 seeds: 25% of all PUTs slow | The same, 50% | Wrong diagnosis in 2 minutes, of 24 seeds: 25% or 35% take 2-4 s longer | The same, 50% |
|---|---|---|---|---|
| 3 of 16 | 31 | 32 | 0 | not rerun; 0 of 64 earlier |
| 7 of 16 | 2 | 26 | 0 | 1 |
| **12 of 32** | 3 | 30 | 0 | 1 |
| 14 of 32 | 2 | 21 | 0 | 1 |
| 24 of 64 | 2 | 28 | 0 | 1 |

**Open.** From about a third of all PUTs, the fault is hidden as before, and no threshold that was tried changes that. It needs a measurement of the cancelled attempts in place of the constant 3 s, which was not tried.

**Tests.** `put_fault_is_usually_diagnosed_in_time_while_a_quarter_of_all_puts_is_hedged`, and `known_issue_put_fault_is_diagnosed_late_while_half_of_all_puts_is_hedged`.

**Cost.** A store that delays half of all PUTs by seconds again causes a wrong diagnosis now and then, which costs a failover.
