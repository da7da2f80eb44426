# A jump of the monotonic clock expired deletes early

**Found by** the suspects tester. Five seconds after a delete with external version 10 and a jump of two hours, version 5 created the row again.

**Cause.** A shard's steady clock added all elapsed monotonic time.

**Fix.** It omits each gap that the control loop takes for a pause, because a jump looks the same. The time is logged, so no replay changes.

**Test.** The simulation's `delete_retention::delete_outlives_a_jump_of_the_monotonic_clock`.

**Cost.** Deletes are remembered longer by the duration of their owner's pauses. A jump below the pause threshold of 1 s still counts.
