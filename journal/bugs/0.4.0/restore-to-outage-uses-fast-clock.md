# A restore to a time in an outage omits writes if a clock that was ahead had shown that time

Found by the tester of the last fixes. It breaks SNAP-2. **0.3.0 does not have it.** It is the case that 7e6c0131 leaves.

**Symptom.** A node runs for 6 s with a wall clock that is 45 s ahead, and then with the right one. It acknowledges more writes and is killed. The outage includes a time that the wrong clock had shown.
A restore to that time returns 200 without any write since the correction, although both the real time and their coordinator's clock put those writes over 30 s before it.
By the code, a clock that was an hour ahead for an hour affects every outage of the next hour.

**Cause.** `WallClock::convert_to_timestamp`. The wrong reading is a certain candidate, because its range is measured. No coordinator runs when the time comes again, so the right reading fails
`micros > next.cluster_micros`, and the candidate takes precedence over `passing_micros`, which is right. `has_outage_ended` applies only to uncertain candidates.
So the time means its first occurrence, while a time just before or after the outage means the second.

**Fix.** The conversion was [redesigned](restore-after-clock-correction.md).

**Tests.** `outage_after_a_clock_that_was_ahead_has_all_earlier_writes`, and `test_restore_to_an_outage_that_a_fast_clock_had_shown_has_all_earlier_writes`.
