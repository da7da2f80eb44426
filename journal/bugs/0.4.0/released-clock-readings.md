# A clock that was behind added later writes to a restore of a history from 0.3.0

- **Found by:** the tester of the fixes to logs and backups.
- **Symptom:** Release 0.3.0 wrote rows 0-9, and deleted rows 0-4 after the time T. The next coordinator's clock was 600 s behind, and it wrote row 10. A restore of T returned 200 with rows 5-10. It broke SNAP-2. 0.3.0 has the same result.
- **Cause:** the [redesigned conversion](restore-after-clock-correction.md) took the start of the next span as the end of a span without a measurement, even if the next one started at an earlier wall time. Both bounds then fell on the wrong clock's span.
- **Fix:** a start that contradicts a span does not bound it. Such a span may have lasted for its whole range of the cluster clock, and its outage until a later clock has shown the end of that range (`Timeline::find_max_wall_end`). The times in between get the 400 that names the nearest restorable ones.
- **Rejected:** giving the later span the store's times. The earlier one was never compared with the store, so a wrong store clock could then move a right one.
- **Tests:** `tests/known_issues/test_released_clock_readings.py`, and the two tests of a `contradicted_span_without_measurement` in `catalog/timeline/tests.rs`.
- **Cost:** those times are refused, not restored. Spans with a measurement, and histories without a contradiction, convert as before.
- **Remains:** a clock that is behind by less than the duration of the preceding unmeasured span still defines the times from its own start on. Its readings equal those of a right clock after a jump of the cluster clock, and 0.3.0 has stored no other evidence, so no fix is possible. `known_issue_clock_that_is_behind_by_less_than_a_term_adds_writes_at_cluster_version_4` shows it.
