# A step backward of the wall clock hid a stop of the monotonic clock

**Partly fixed.**

- **Found by:** the random simulation, in 1 of 300 seeds. That combination was then taken out of `inject_wall_clock_errors`, and is back now.
- **Symptom:** a write that was sent during the stop got the timestamp of the stop's start, so a restore to a time in between had it.
- **Cause:** a node notices a stop only as a gain of its wall clock on its monotonic clock.
- **Fix:** from cluster version 5, the cluster clock also advances by the size of a loss. That covers each stop of up to half the step. A jump that is too large does no harm, because the coordinator stores a reading for it.
- **Test:** `step_backward_during_a_stop_adds_no_later_write` failed in 5 of its 6 seeds before the fix.
- **Cost:** each step backward of 0.1 s or more on any node makes an index with a history wait for a catalog write, as a step forward does.
- **Remains:** a step of less than twice the stop. If both are equal, no clock of the node shows anything, so only a round trip before each write could notice it. `known_issue_step_backward_by_the_duration_of_a_stop_adds_later_writes` shows that.
- **Why that cannot be fixed:** a round trip helps only if another node's clock has run. In half of the test's seeds all three nodes stop and step together, as virtual machines on one host can. Every clock reading and message is then the same as in a run without the stop, whose write belongs in the restore. Only the store's times differ, and they equal those of a store whose clock has stepped forward. So [no rule restores both exactly](restore-after-clock-correction.md).
  The [confirmation of heartbeats](delayed-clock-reading.md) does not help a single stopped node either, because it counts the age on that node's clock. A round trip before each write would, at the cost of one for every write to an index with a history. It was not built.
