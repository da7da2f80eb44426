# `matched_queries` names a clause that only an excluded child matches

- **Found by:** the suspects tester.
- **Symptom:** a named `nested` clause within another one was listed for the row, although no selected child matched it.
- **Cause:** the name was passed to the root, where its clause ran on all children.
- **Fix:** when a name leaves a `nested` query, the `nested` clauses in its copy match nothing, as in OpenSearch. The inner hits of that query still report it.
- **Test:** `test_matched_queries_omit_clause_of_excluded_child` in `tests/known_issues/test_search_answers.py`; `list_nested_requests` in `tests/compatibility/combination_cases.py`.
- **Cost:** None.
