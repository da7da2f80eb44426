# A query on a `boolean` ranks differently from OpenSearch

- **Found by:** the suspects tester, and the list of differences.
- **Symptom:** a `should` clause on a boolean added 1, where OpenSearch adds the BM25 score of its value.
- **Cause:** every query on an attribute had a constant score of 1.
- **Fix:** from cluster version 5, a scored clause for one value gets that score, also under DFS. The gateway marks it, so the nodes of an upgrade never mix both scores. [A second fix](filtered-scores.md) covers `nested` and all filters.
- **Test:** `list_boolean_requests` in `tests/compatibility/combination_cases.py`; `test_dfs_scores_boolean` in `tests/known_issues/test_search_answers.py`.
- **Cost:** Two counts per shard. On 500,000 rows, a dev build on a busy machine took a median of 2.0 ms, against 2.3 ms before. The score now changes with the rows, as that of a text does.
