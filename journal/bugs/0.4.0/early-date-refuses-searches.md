# A real time in the first seconds of 1970 refused searches with a year number (open in part)

- **Found by:** the tester of the fixes to reads and imports. The [repair of years](upgrade-hides-year-number-rows.md) had caused it.
- **Symptom:** one row with MySQL's lowest `TIMESTAMP` made `gte: 2019` a 400 for good.
- **Cause:** the check cannot tell a real time from a year that is not yet repaired.
- **Fix:** it ignores exactly 1,000 ms.
- **Left open:** times from 1.001 to 9.999 s. The check would have to read the sources of those rows, or know that each shard has been repaired.
- **Test:** `tests/known_issues/test_early_dates.py`, with one expected failure.
