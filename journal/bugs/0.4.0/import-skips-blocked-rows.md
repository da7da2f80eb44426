# `--max-errors` skipped valid rows that the cluster refused

- **Found by:** the clients tester.
- **Symptom:** with a write block, an import skipped all 500 rows and exited with 0.
- **Cause:** every item error except 409 counted as an invalid row.
- **Fix:** only 400 does. Any other status stops the import.
- **Test:** `test_max_errors_does_not_skip_blocked_rows` in `tests/known_issues/test_imports.py`.

## A row that gets 413

The tester of the fixes read that one such row stopped an import despite `--max-errors`. A request is halved until it has one row, so the 413 then describes that row and not the state of the cluster. It now counts like a 400.
`test_max_errors_skips_a_row_that_exceeds_the_request_limit` failed before the fix.
