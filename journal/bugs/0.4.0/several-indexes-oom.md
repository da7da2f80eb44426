# A search of many indexes kept one parsed request per index

- **Found by:** the stress tester.
- **Symptom:** an aggregation filter of 2.5 MB over 500 empty indexes killed a node.
- **Cause:** each index kept its format, with a copy of the aggregations, until the end.
- **Fix:** only the aggregating index keeps them. An index without a hit on the page drops its script fields and highlights, and those of the others are charged. A large body lowers the number of concurrent indexes.
- **Failed attempt:** the first fix missed sort keys and the names of clauses (`test_many_indexes_memory.py`).
- **Test:** `tests/known_issues/test_read_memory.py`.
