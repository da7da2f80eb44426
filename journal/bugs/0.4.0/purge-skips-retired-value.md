# A purge keeps a replaced value if another rebuild follows a cancelled one (open)

- **Found by:** the tester of the fixes to reads and imports.
- **Symptom:** with paused merges, the value stays in a table file while the second rebuild runs, and after it is cancelled too.
- **Cause:** [the first fix](purge-keeps-retired-value.md) forces the pass only on a shard that has no pending field.
- **Fix:** none was tried. A patch could clear the retired fields of its members instead.
- **Test:** `tests/known_issues/test_open_retired_values.py` is expected to fail. The second case depends on timing, and has no test.
