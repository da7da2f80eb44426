# An import rounded lists of amounts to 7 digits

- **Found by:** the clients tester.
- **Symptom:** 12 monthly revenues per row became a `knn_vector`, and `_source` had 1234567.9 for 1234567.89.
- **Cause:** the proposal chose a vector by the length alone.
- **Fix:** a list of Parquet decimals, or with a number of at least 16 and up to 7 decimals that 32 bits would change, is a `double` field, with a warning.
- **Rejected:** refusing every list that 32 bits change, because embeddings are often saved as doubles.
- **Test:** `test_import_keeps_digits_of_decimal_list` and `test_only_lists_without_amounts_are_vectors` in `tests/known_issues/test_imports.py`.
