# Thousands of indexes cause repeated elections on a starved CPU (open)

**Open.** Found by the availability tester: three nodes with 2,000 indexes shared one CPU with four busy loops for 60 s. With 10 indexes there was no election.

**Repeated** with an unoptimized build on a busy host: 32 elections, and every write failed. The cluster was green 5 s after the fault.

**Cause (from the logs).** The first coordinator resigned because it answered pings slowly. Most of its successors resigned 0.5-1.4 s after their election, because no quorum had granted a heartbeat within the lease's 500 ms.
A new term and each removal of a node cause work for every index in the control loops, which also answer the heartbeats. That this work is what delays the grants was not measured.

**No fix was built.** A longer timeout for the quorum alone would not do, because the voters also claim after 500 ms without a heartbeat, and members are removed after 1 s. Those periods bound every failover.
A fix must bound the work of one poll, or answer heartbeats outside the control loop.

**No test:** the simulation's control loops take no time. A test with real processes was tried, which stops the three nodes for 40 ms after each 1-5 ms.
With 10 indexes that caused no election. With 2,000, on a machine with five runnable threads per core, the setup took minutes and the cluster was not green 120 s later, before any stop. So it would be too slow and too unsteady for CI.
