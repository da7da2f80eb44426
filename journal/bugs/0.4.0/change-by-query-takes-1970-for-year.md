# A deletion of recent rows deleted a row of 1970

- **Found by:** the tester of the script fixes.
- **Symptom:** `_delete_by_query` with `{"gte": "2021-01-01"}` deleted a row dated `1970-01-01T00:00:05Z`. No release had this.
- **Cause:** the first fix of [year numbers](year-number-deletes-all-rows.md) guessed from the indexed value that 1000 to 9999 ms was a year.
- **Fix:** from semantics version 5, a row indexes a number of four digits like its string, and the guess is gone. Such a member is stored in its group, because its column does not reproduce it. Moves and folds keep the indexed value. A change by query that has a year as a number gets 400 if its snapshot has a row with 1000 to 9999 ms in that field, since it would compare years with milliseconds.
- **Test:** `year_number_is_indexed_by_each_kind_of_write` and `year_number_is_not_compared_with_a_year_that_was_indexed_as_millis` in `freshdex/tests/cluster_processes/changed_rows.rs`.
- **Cost:** one more search per such field of a change. A year that was indexed earlier stays in 1970 until its field is written again, so a string bound selects that row as in 0.3.0.
