# `match` of several words misses rows under a second-level `include_in_parent`

- **Found by:** the search tester.
- **Symptom:** "red leather" with `operator: and` missed a variant whose options were `red` and `leather`.
- **Cause:** the clause ran on each inner child, and their ancestor took the best score.
- **Fix:** the occurrences of the inner children are merged into one document per ancestor before they are matched, with the sum of their lengths. The plan that bounds scores by child no longer applies to such text.
- **Test:** `test_match_combines_words_of_children_included_in_their_parent` in `tests/known_issues/test_search_answers.py`; `list_nested_requests` in `tests/compatibility/combination_cases.py`.
- **Cost:** Such a query reads the spans of its candidates once more, and scores all its matches. The statistics still count inner children, where OpenSearch counts them and their ancestors.
