# `must_not exists` deleted a row with a long stored value

- **Found by:** the tester of the script fixes.
- **Symptom:** a deletion of the rows without `image` deleted one whose stored `image.url` exceeded the `ignore_above` of its multi-field.
- **Cause:** any searchable multi-field stood for its unsearchable parent.
- **Fix:** only one that indexes every value does: a `text`, or a `keyword` without `ignore_above`, of a parent without `null_value`. Otherwise the query gets 400.
- **Test:** `deletion_that_would_select_other_rows_is_refused` in `freshdex/tests/cluster_processes/changed_rows.rs`.
