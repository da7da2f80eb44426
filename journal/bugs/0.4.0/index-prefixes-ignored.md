# A phrase prefix misses rows despite `index_prefixes`

- **Found by:** the clients tester.
- **Symptom:** 50 of 80 rows matched. OpenSearch reads its prefix field, and applies no `max_expansions`.
- **Cause:** the parameter was dropped as a hint.
- **Fix:** a prefix whose length it covers matches all its terms. The earlier words gave the score, [which was wrong](prefix-ranking.md).
- **Tried:** scoring every completion. The tester of the fix got a 504 for 400,000 of them, and scores that grew with their number.
- **Test:** `tests/known_issues/test_indexed_prefixes.py`; `list_indexed_prefix_requests` in `tests/compatibility/combination_cases.py`.
- **Cost:** Such a prefix reads the postings of all its terms. After other words, 400,000 completions took 5 s in a dev build.
