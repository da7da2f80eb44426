# An alias's filter adds `inner_hits` and highlights

- **Found by:** the reports tester; the clients tester found the highlights.
- **Symptom:** every hit had the filter's `inner_hits`, and its words were highlighted.
- **Cause:** the parser kept the inner hits of the filter, and the highlighter was built from the restricted query.
- **Fix:** the parser discards them, and the highlighter is built before the filter is added.
- **Test:** `test_alias_filter_adds_no_inner_hits` and `test_alias_filter_is_not_highlighted` in `tests/known_issues/test_search_answers.py`.
- **Cost:** None.
