# A minority kept the lease if a partition started during a restart

**Found by** the lease audit. One node drained and exited, a minority with the coordinator was cut off, and the node restarted on the other side.
The majority took no write for the 30 s of the test. With five nodes this was a regression of the OUTAGE-2 fix; with three, dd3df4c fails too.

**Cause.** The drain lowers the cluster size, and `Membership::accepts_tie` lets any half keep the lease. The restarted node could not reach the
coordinator to raise the size again. The same held for a majority that returned after a minority had taken over, which the docs listed as a limit.

**Fix.** Nodes that have had no heartbeat for 1.5 s find each other by their registrations, and list each other in one object (`coordinator/challenge.rs`). A coordinator
reads it while most known nodes are absent. It adds a larger group to the cluster size, loses its quorum and releases the lease. Removed nodes that outnumber
the members may claim at once. A model of 2 to 5 nodes has one election and a bounded outage, and fails without any of these three rules.

**Mistakes.** A challenge from an earlier term made a node on a copied store resign repeatedly; it now names its term. New processes challenged at once, which caused
an election after a partition of 1 s; the delay now also counts from the start.

**Tests.** `majority_takes_over_if_a_partition_starts_during_a_restart` and `majority_that_returns_during_a_partition_replaces_the_minority`, on 3 to 5 nodes, failed before.
With 2 and 4 nodes, an equal half causes no election. In the script, the majority serves after 2.6 s with three nodes and 4.2 s with five.

**Cost.** One new object, which dd3df4c neither reads nor writes. Two PUTs a second per node of a group that is cut off, and two GETs a second by a coordinator that lacks most known nodes.
