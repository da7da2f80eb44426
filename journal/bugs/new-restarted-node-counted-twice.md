# A restarted node counted twice toward the cluster size

**Found** from a lead by reading, and shown only in the simulation: five nodes had a `cluster_size` of 6 in 8 of 8 seeds. A quorum then needs four nodes, until 10 minutes after the last removal.

**Cause.** The coordinator raises the size when a drained node joins again, and the next lease record has that size even if the state that lists the node is not stored yet.
If the coordinator fails in between and the node misses the election, the next coordinator raises the size once more.

**First fix.** A restart raises the size only up to the number of known node names. The name of a node that has left stays known for 24 hours, and left room for the second count.

**Second fix.** The record's `restarted_names` lists the nodes that its size includes again while its state does not show their return. The next coordinator does not count those.
Delaying the raise until the state is stored was rejected, because a size that is too small lets a minority keep the lease.

**The same mistake for drains.** The record had the lower size before its state showed the drain, so the next coordinator subtracted the node again: five nodes with one drain had a size of 3.
The record now includes the node until its state shows the drain.

**Tests.** `restarted_node_counts_once_across_an_election`, `restarted_node_counts_once_after_a_permanent_removal` and `drained_node_is_subtracted_once_across_an_election`.
The last two failed in 8 of 8 seeds before.

**Cost.** One optional member of the lease record, from cluster version 3 on.
