# An isolated node succeeded a draining coordinator and evicted the majority

**Found by** the protocol audit, with three nodes.

**Cause.** A drain lowers the cluster size, and at a size of 2 every node was a quorum by itself. The isolated node already polled the record, so it was first.

**Fix.** Keeping the size at 3 does not work: the remaining node would lose its quorum when the drained one exits. The same cause had five forms:

| Case | Rule |
|---|---|
| The isolated node is still a member | Half of a cluster does not claim a released lease. The releasing node runs until it has a successor, and breaks the tie |
| It has been removed, and the size has shrunk | A process whose name is not a member claims only after the 15 probes of a minority |
| Two of five are isolated, and a third node restarts | After a drain, half of the cluster keeps the lease |
| The draining coordinator is itself cut off | A draining node that counts toward a quorum also counts toward the size |
| A restart lowered the size for good while a node was absent | A drained node that returns raises the size again |

A model of rolling restarts on 2 to 5 nodes, outside the repository, has no eviction and no outage above 1.6 s, and fails without each of the first three rules.

**Tests.** `drains.rs`, with a seeded defect for each rule. The script passes. With 200 seeds, four failed because the test's partition left out the replacement
nodes, which then connected both sides; the partition now includes them.

**Cost.** If no member of the stored state runs, a released lease is claimed after about 3.5 s instead of at once. An isolated dd3df4c node still follows the old rules.
