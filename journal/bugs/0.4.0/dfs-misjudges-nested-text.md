# DFS misjudges whether nested text is scored

- **Found by:** the search tester.
- **Symptom:** `top_hits` and `inner_hits` of nested text had each shard's scores, and nested text in a function's filter got 400.
- **Cause:** the check looked only at the sort, and took filters of functions for scored clauses.
- **Fix:** from cluster version 5, the first phase also counts the children with each token, so nothing is refused. Inner hits collect their own statistics. Below that version, the check follows the rule by which a shard decides to score, and inner hits keep their shard's statistics.
- **Test:** `GlobalStatisticsTest` in `tests/known_issues/test_search_answers.py`.
- **Cost:** One more read for the `inner_hits` of a DFS search.
