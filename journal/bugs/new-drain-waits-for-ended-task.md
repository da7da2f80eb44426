# A drain waited two minutes for a change by query that had ended during a partition

Found by the history audit: after a partition of 3 s, in which a task ended, the drain of another node took 113 s.

**Cause.** The task's node sent the release of its snapshot once. The holder kept the pin until its idle timeout, and took it for a running task.

**Fix.** The release of a scroll's, a point in time's or a task's pin is repeated each second, until it is confirmed or the pin has expired. The drain then took 1.2 s on a debug build.

**Test.** `drain_does_not_wait_for_a_change_by_query_that_has_ended_during_a_partition` (simulation).

**Cost.** One sleeping task per pin on an absent node, for up to 120 s.
