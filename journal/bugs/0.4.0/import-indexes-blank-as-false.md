# An import makes an empty cell match `false`

- **Found by:** the clients tester.
- **Symptom:** a column with `"true"`, `"false"` and `""` became a `boolean` without a warning, and the blank row matched `false`.
- **Cause (read from the code):** a blank counts as mere notation, because a numeric field reads it as missing. A `boolean` reads it as `false`, and `propose_field` does not check for it.
- **Open.**
- **Test:** `test_import_does_not_index_blank_as_false` in `tests/known_issues/test_open_clients_import.py`.
