# A drain waited for the change by query of a killed node

Found by the requests audit: the drain took 116 s instead of 1 s.

**Cause.** The change's snapshot delayed a drain until its idle timeout.

**Fix.** The snapshot records the task's node, and delays a drain only while that process is a member.

**Test.** `drain_is_delayed_only_while_the_node_of_a_change_by_query_is_a_member`.

**Cost.** None. The peer call `DelayDrain` gained a field, and no release has that call.
