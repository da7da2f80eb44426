# A real time in the first seconds of 1970 refused searches with a year number

- **Found by:** the tester of the fixes to reads and imports. The [repair of years](upgrade-hides-year-number-rows.md) had caused it.
- **Symptom:** one row with MySQL's lowest `TIMESTAMP` made `gte: 2019` a 400 for good.
- **Cause:** the check looked only at the index, which cannot tell a real time from a year that is not yet repaired.
- **Fix:** it reads the field from the sources of those rows, and refuses the query only for a JSON number that is a year.
- **Tried:** ignoring exactly 1,000 ms, which left the times from 1.001 to 9.999 s. That exception remains, because it spares the read of MySQL's frequent value.
- **Test:** `tests/known_issues/test_early_dates.py`, two of whose cases failed before.
- **Cost:** a query with a year as a number makes one search per 1,000 rows with such a time. Not measured.
