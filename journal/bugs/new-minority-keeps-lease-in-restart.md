# A minority keeps the lease if a partition starts during a restart (open)

**Found by** the lease tester. One node drained and exited, a minority with the coordinator was cut off, and the node restarted on the other side.
The majority took no write for the 30 s of the test. With five nodes this is a regression of the OUTAGE-2 fix; with three, dd3df4c fails too.

**Cause.** The drain lowers the cluster size, and `Membership::accepts_tie` lets any half keep the lease. The restarted node cannot reach the
coordinator to raise the size again.

**No fix has been tried.** A coordinator that holds only a tie could learn of the restart from the registrations in the store.

**Tests.** `known_issue_one_of_three_nodes_keeps_the_lease_during_a_restart` and `known_issue_two_of_five_nodes_keep_the_lease_during_a_restart`.
