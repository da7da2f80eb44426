# `--max-errors` skips valid rows that the cluster refuses

- **Found by:** the clients tester.
- **Symptom:** an import with `--max-errors 1000` into an index with `blocks.write` wrote none of 500 valid rows, and exited with 0.
- **Cause (read from the code):** `count_outcomes` treats every item error other than a 409 as an invalid row.
- **Open.**
- **Test:** `test_max_errors_does_not_skip_blocked_rows` in `tests/known_issues/test_open_clients_import.py`.
