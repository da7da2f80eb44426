# Thousands of indexes cause repeated elections on a starved CPU (open)

**Open.** Found by the availability tester: three nodes with 2,000 indexes shared one CPU with four busy loops for 60 s. With 10 indexes there was no election.

**Repeated** with an unoptimized build on a busy host: 32 elections, and every write failed. The cluster was green 5 s after the fault.

**Cause (from the logs).** The first coordinator resigned because it answered pings slowly. Most of its successors resigned 0.5-1.4 s after their election, because no quorum had granted a heartbeat within the lease's 500 ms.
A new term and each removal of a node cause work for every index in the control loops, which also answer the heartbeats. That this work is what delays the grants was not measured.

**Measured later,** with release builds on a busy host. The control threads took 75% of the nodes' CPU, and no function had more than 3.2% of the samples. In the late polls, 740 events were waiting at the median and up to 3,600, and one poll took up to 0.6 s.

**Failed attempts.** Neither is on main.

| Change | Elections, of at most 2 | Failed writes |
|---|---|---|
| None | 23 and 17 | 203 of 203, and 231 of 248 |
| Heartbeats, grants, reports and pings overtake all other waiting events | 17 | 186 of 192 |
| A node whose events have twice waited 100 ms claims, resigns and removes members later, by eight times that delay and up to 5 s | 4 and 11 | 254 of 263, and 198 of 219 |

The first fails because a single poll outlasts the lease. In the second, the node that happens to keep up still claims, and the health model still replaces the slowest one. Fewer elections did not save the writes either.
Longer timeouts on every node would delay every failover. What remains is to bound the work of a poll for each index, which no single place dominates.

**No test:** the simulation's control loops take no time. A test with real processes was tried, which stops the three nodes for 40 ms after each 1-5 ms.
With 10 indexes that caused no election. With 2,000, on a machine with five runnable threads per core, the setup took minutes and the cluster was not green 120 s later, before any stop. So it would be too slow and too unsteady for CI.
