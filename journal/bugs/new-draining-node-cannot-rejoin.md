# A draining node that was removed could not return, which failed changes by query

**Found by** the history audit. A throttled `_update_by_query` read from a draining node, which was paused for 2 s. The change failed after 70 rows although the node ran again, and the node exited only after 123 s.

**Cause.** The coordinator refused every draining process that was no member. Its snapshots therefore counted as lost, and the gateway sent it no release.

**Fix.** A draining process that the coordinator remembers as removed joins again, still draining. It gets no shards, and the cluster size falls only once for it.

**Left alone.** A successor can remove a coordinator that has just resigned, if its pong is late. The node now returns at its next report.

**Test.** `change_by_query_outlasts_a_pause_of_the_draining_node_that_it_reads` runs on two to five nodes. It failed in 8 of 8 seeds on two.
