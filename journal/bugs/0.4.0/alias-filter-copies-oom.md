# Each `knn` clause copied the aliases' filters, outside all budgets

- **Found by:** the stress tester.
- **Symptom:** 1,000 `knn` clauses through three aliases with 9,000 terms killed a node.
- **Cause:** the budget of parsed bodies counted the filters once.
- **Fix:** further copies, also those of `global` aggregations, may have 4 MiB of JSON together.
- **Test:** `tests/known_issues/test_read_memory.py`.
