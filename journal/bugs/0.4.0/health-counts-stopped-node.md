# `wait_for_nodes` counted a node that had exited

- **Found by** the upgrade tester. Step 3 of the upgrade returned at once for a node without standbys, so the operator stopped both nodes.
- **Cause.** A drained node stays a member for up to 1 s after its exit, and the wait counted members.
- **Fix.** `number_of_nodes` omits draining, stopped and lost nodes. `wait_for_nodes` must hold both with and without them, so a wait for a smaller count does not end during a drain either. The answering node decides this, whatever the coordinator's release. The manual's steps ask the restarted node itself.
- **Test.** `node_that_may_have_exited_satisfies_no_wait_for_its_presence_or_absence`.
- **Cost.** None.
