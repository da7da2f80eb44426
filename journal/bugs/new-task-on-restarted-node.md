# A node that had just restarted answered a change by query with "its node was removed"

Observed by the upgrade audit, without a script.

**Cause.** A task ends once its node is absent from any revision since its start. It took that start from a list of members that
could still lack the new process.

**Fix.** A task waits up to 10 s for a revision that lists its node, before it takes its snapshot.

**Test.** `task_waits_until_its_restarted_node_has_joined`, which failed with the same 503.

**Cost.** None on a member.
