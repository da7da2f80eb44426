# A restarted node counted twice toward the cluster size (open)

**Found** from a lead by reading, and shown only in the simulation: five nodes had a `cluster_size` of 6 in 8 of 8 seeds. A quorum then needs four nodes, until 10 minutes after the last removal.

**Cause.** The coordinator raises the size when a drained node joins again, and the next lease record has that size even if the state that lists the node is not stored yet.
If the coordinator fails in between and the node misses the election, the next coordinator raises the size once more.

**Fix.** A restart raises the size only up to the number of known node names.

**Remainder.** The name of a node that has left stays known for 24 hours, and leaves room for the second count. A lower bound was not tried, because a size that is too small lets a minority keep the lease, which is worse.
Storing the size together with the state that it belongs to would change the renewal of the lease, and was not tried either.

**Tests.** `restarted_node_counts_once_across_an_election`, and `known_issue_restarted_node_counts_twice_after_a_permanent_removal`.

**Cost.** None.
