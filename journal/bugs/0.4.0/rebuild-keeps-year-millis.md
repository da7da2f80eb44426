# The repair of year numbers skipped a rebuilt `date` field

- **Found by:** the tester of the fixes to reads and imports.
- **Symptom:** rows of a field that 0.3.0 had rebuilt into a `date` stayed in 1970.
- **Cause:** the pass read only live fields, and the shard still had that one as pending.
- **Fix:** it reads pending fields too.
- **Test:** `tests/known_issues/test_rebuilt_years.py`.
