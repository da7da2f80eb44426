# A year as a JSON number deleted the wrong rows

- **Found by:** the suspects tester.
- **Symptom:** `_delete_by_query` with `{"gte": 2022}` on a `date` deleted every row.
- **Cause:** each number was read as milliseconds, whereas OpenSearch reads four digits as a year.
- **Fix:** queries and `date_range` read such a number as a year, and from semantics version 5 [so does a row](change-by-query-takes-1970-for-year.md).
- **Failed attempt:** rows kept the milliseconds, and a change by query took each indexed value from 1000 to 9999 for a year. That deleted real rows of 1970.
- **Test:** `number_of_four_digits_is_a_year` in `freshdex/tests/cluster_processes/changed_rows.rs`. `values.rs` expected the number 2026 to be milliseconds, and now checks 999 and 10000 in that way, and 2027 as a year.
