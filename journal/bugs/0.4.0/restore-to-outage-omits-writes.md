# After a clock was ahead, a restore to a time in an outage omits acknowledged writes

Found by the tester of the second fixes. It breaks SNAP-2. **0.3.0 does not have it.**

**Symptom.** A node runs briefly with a wall clock that is 600 s ahead, and then with the right one. It acknowledges more writes and is killed. A restore to a time 10 s into that outage
returns 200 with only the rows from before the wrong clock. The wrong clock never showed that time. By the code, each such outage is affected until the real time has passed the wrong one.
On three nodes, a coordinator whose clock had jumped by 1,000 s just before its failure had the same effect: a restore to a time 1 s after a later failover lacked 251 bulks of 12 s.

**Cause.** `WallClock::convert_to_timestamp`. The jump leaves an unmeasured range after the last right reading, which looks like a long outage, so that reading stays an uncertain candidate for every time in the range.
Later right readings normally outrank it. But the cluster clock is now ahead of the wall clock, so it does not count a later outage beyond the lease's clock limit. The right reading then fails
`micros > next.cluster_micros`, and the stale candidate takes precedence over `passing_micros`, which is right. The same happens if the right reading's range is `Skipped`.
The condition `lag_micros > MAX_ELECTION_JUMP_MICROS` admits such a candidate too. It is older than e96bdd1c.

**Fix.** An unmeasured range stands for an outage only until a later reading's wall time lies within it. That left two related cases, and a [redesign](restore-after-clock-correction.md) has replaced it.

**Rejected.** Dropping the candidate for every later reading that is not after the requested time would trust a clock that was behind, and bring back [its bug](restore-after-clock-correction.md).

**Test.** `test_restore_to_an_outage_has_the_writes_since_a_clock_was_ahead`. It failed before the fix.
