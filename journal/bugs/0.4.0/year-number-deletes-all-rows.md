# A year as a JSON number deleted the wrong rows

- **Found by:** the suspects tester.
- **Symptom:** `_delete_by_query` with `{"gte": 2022}` on a `date` deleted every row.
- **Cause:** each number was read as milliseconds, whereas OpenSearch reads four digits as a year.
- **Fix:** queries and `date_range` read such a number as a year. A row still indexes it as milliseconds, so a query with such a number, and each change by query, matches the indexed values 1000 to 9999 as years (`search/year_numbers.rs`).
- **Rejected:** changing only the bound: `{"lt": 2020}` would then delete every row that has its year as a number. Changing the indexed value: the rows of earlier releases would stay wrong.
- **Not fixed:** a search with other bounds, a sort and an aggregation still see such a row in 1970.
- **Test:** `number_of_four_digits_is_a_year` in `freshdex/tests/cluster_processes/changed_rows.rs`. `values.rs` expected the number 2026 in a query to be milliseconds, and now checks 999 and 10000 in that way.
- **Cost:** such a query has up to three ranges. It takes a real time from 1 to 10 s after the epoch for a year, unless one of its bounds is in that first hour.
