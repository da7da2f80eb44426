# `knn` in `rescore` ignores the alias's filter

- **Found by:** the reports tester; the clients tester found the same for `_name`.
- **Symptom:** a tenant's rescoring depended on other tenants' rows. A named `knn` was absent from `matched_queries` under the filter of an alias or of `hybrid`.
- **Cause:** only the main query was restricted, and the rescorers and the copies of named clauses ran their own search.
- **Fix:** both get the filter when they are parsed.
- **Test:** `test_knn_in_rescore_applies_alias_filter` and `test_named_knn_applies_alias_filter` in `tests/known_issues/test_search_answers.py`.
- **Cost:** None.
