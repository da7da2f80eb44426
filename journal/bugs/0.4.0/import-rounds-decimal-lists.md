# An import rounded lists of amounts to 7 digits

- **Found by:** the clients tester.
- **Symptom:** 12 monthly revenues per row became a `knn_vector`, and `_source` had 1234567.9 for 1234567.89.
- **Cause:** the proposal chose a vector by the length alone.
- **Fix:** a list of Parquet decimals, or with a number of at least 8 (1,000 in a list of 32 or more) that 32 bits would change, is a `double` field, with a warning.
- **Failed attempt:** a limit of 7 decimals. A tester showed that computed amounts have more, and some embeddings fewer (`test_import_number_lists.py`).
- **Rejected:** refusing every list that 32 bits change, because embeddings are often saved as doubles.
- **Test:** `test_import_keeps_digits_of_decimal_list` and `test_only_lists_without_amounts_are_vectors` in `tests/known_issues/test_imports.py`.
