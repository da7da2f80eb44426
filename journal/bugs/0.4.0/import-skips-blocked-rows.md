# `--max-errors` skipped valid rows that the cluster refused

- **Found by:** the clients tester.
- **Symptom:** with a write block, an import skipped all 500 rows and exited with 0.
- **Cause:** every item error except 409 counted as an invalid row.
- **Fix:** only 400 does. Any other status stops the import.
- **Test:** `test_max_errors_does_not_skip_blocked_rows` in `tests/known_issues/test_imports.py`.
