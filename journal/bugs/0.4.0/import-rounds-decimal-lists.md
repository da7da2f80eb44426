# An import rounds lists of amounts to 7 digits

- **Found by:** the clients tester.
- **Symptom:** twelve monthly amounts per row, such as 111234567.89, were stored as 111234570.0, with exit code 0 and no warning.
- **Cause (read from the code):** `propose_field` proposes `knn_vector` for any lists of equal length with 8 or more numbers, and a vector's `_source` has 32-bit floats. `observe_leaf` treats a Parquet `DECIMAL` like a float.
- **Open.**
- **Test:** `test_import_keeps_digits_of_decimal_list` in `tests/known_issues/test_open_clients_import.py`. It covers Parquet; in JSON Lines, amounts look like an embedding.
