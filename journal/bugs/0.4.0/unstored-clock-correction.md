# A restore omitted the writes between a clock's correction and an outage

- **Found by:** the random simulation: one of 640 seeds of `copies_hold_under_faults_of_the_repository_and_the_wall_clocks`.
- **Symptom:** a coordinator's clock was 600 s behind, and was corrected. It acknowledged 30 writes, and all nodes were killed before the next catalog was stored. A restore to a time in that outage lacked those writes. It broke SNAP-2.
- **Cause:** a write becomes visible only once the durable readings convert it. The cluster clock follows a step forward, so the old reading still did. But the [conversion](restore-after-clock-correction.md) corrects each measured interval, and the catalog lacked the new one. The writes counted toward the wrong clock's interval, 600 s after its start.
- **Fix:** an index with a history also waits until the interval after a jump of over a second is durable (`TimeMeter::find_unstored_jump`).
- **Failed attempt:** waiting after every such jump. `restore_lacks_the_writes_sent_after_a_clock_stop_at_the_start_of_the_first_history` then had no acknowledged write. The wait now needs a stored comparison, because only an interval with one is corrected.
- **Test:** `outage_after_an_unstored_correction_has_the_acknowledged_writes` failed before the fix. The seeded defect `visible-before-interval` restores that state.
- **Cost:** after a step forward or a stop of the coordinator, and after an election that needs no new reading, such an index waits for a catalog write.
- **Remains:** by the code, a right clock that steps forward before its first comparison is stored, and just before a crash, counts as a stop. That is [a wrong clock that none contradicts](restore-after-clock-correction.md).
