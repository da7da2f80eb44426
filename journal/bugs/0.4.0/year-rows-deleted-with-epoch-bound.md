# A bound in the first hour of 1970 deleted rows with a year number

- **Found by:** the tester of the script fixes.
- **Symptom:** `{"gte": "1970-01-01T00:00:01Z", "lt": "2021-01-01"}` deleted the row `{"time": 2022}`.
- **Cause:** the row was indexed as 2,022 ms, and such a bound turned off the guess that it was a year.
- **Fix:** [the row indexes the year](change-by-query-takes-1970-for-year.md). A negative year is still read as milliseconds.
- **Test:** `year_number_is_indexed_by_each_kind_of_write` in `freshdex/tests/cluster_processes/changed_rows.rs`.
