# A purge keeps a replaced value if another rebuild follows a cancelled one

- **Found by:** the tester of the fixes to reads and imports.
- **Symptom:** with paused merges, the value stays in a table file while the second rebuild runs, and after it is cancelled too.
- **Cause:** [the first fix](purge-keeps-retired-value.md) forces the pass only on a shard that has no pending field.
- **Fix:** while a rebuild runs, a purge forces a step of its own, `RemoveRetiredValues`, which needs cluster version 5. Its cursor is not stored, so a restart only repeats a scan.
- **Rejected:** forcing the running rebuild's pass, which would override the pause, and make a purge wait for a rebuild that a full disk or an unfit row stops. Letting a patch clear the retired fields, which adds work to every patch.
- **Test:** `tests/known_issues/test_consecutive_retired_values.py` was an expected failure.
- **Cost:** the first purge during such a rebuild waits for a scan of the shard's rows.
