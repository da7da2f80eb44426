# A restore to a time in an outage has later writes if the next coordinator's clock was far behind

Found by the tester of the last fixes. It breaks SNAP-2 in real time, like [the fixed case](restore-after-clock-correction.md) without an outage. By the wrong clock, those writes precede the time. **0.3.0** has it too.

**Symptom.** A node is down for 17 s, and starts with a wall clock that is 600 s behind, as after a boot before its time is synchronized. It acknowledges writes, and restarts with the right clock.
A restore to a time 15 s into the outage returns 200 with those later writes. The wrong clock never showed that time. The known issue covers only a clock that is up to 30 s behind.

**Cause.** `WallClock::convert_to_timestamp`. With a clock that is behind, the cluster clock resumes at the lease's clock limit and does not count the outage. For a time beyond that limit, the right reading
fails `micros > next.cluster_micros` before `lag_micros` is tested. Then `passing_micros` continues from the wrong reading to the end of its term.

**Fix.** The conversion was [redesigned](restore-after-clock-correction.md).

**Tests.** `outage_before_a_clock_that_was_behind_has_no_later_write`, and `test_restore_to_an_outage_has_no_write_of_a_later_clock_that_was_behind`.
