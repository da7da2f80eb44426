# A drained coordinator won every election against unhealthy nodes

**Found by** the catalog audit and the operator audit: after a pause of the other node and SIGTERM of the coordinator, there were 206 elections and no request
succeeded for 300 s.

**Cause.** Draining and unhealthy nodes yielded for the same 1.4 s, and the draining one started to count first. It resigned at once, before it could publish that the
others had recovered.

**Fix.** Candidates are ranked (`coordinator/candidacy.rs`). An unhealthy node yields only if a healthy member stays, and a draining one yields longest. A node that is
elected while it drains serves for 3 s. A drained coordinator resigns only for a member that reports and can write to the store, and an unhealthy one no longer resigns for a
healthy node that drains.

**Tests.** `coordinator_drains_while_all_other_nodes_are_unhealthy` and `drain_during_another_fault_finishes_and_requests_succeed`, each on 2 to 5 nodes. Both scripts pass.

**Cost.** If the coordinator fails and all other voters drain, the election can wait 2.8 s instead of 1.4 s.
