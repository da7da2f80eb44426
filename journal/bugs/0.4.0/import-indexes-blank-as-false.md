# An import made a blank cell match `false`

- **Found by:** the clients tester.
- **Symptom:** a column of `"true"`, `"false"` and `""` became a `boolean`, and `term: false` returned the blank row.
- **Cause:** the proposal ignored blanks, which only a numeric field reads as missing.
- **Fix:** such a column is a `keyword` with a warning, like dates with a blank.
- **Test:** `test_import_does_not_index_blank_as_false` in `tests/known_issues/test_imports.py`.
