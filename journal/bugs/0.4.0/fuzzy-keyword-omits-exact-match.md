# A fuzzy search of a keyword leaves the exact match off the first page

- **Found by:** the suspects tester.
- **Symptom:** all similar keywords scored 1.
- **Cause:** they became one filter.
- **Fix:** each has Lucene's score: BM25 with the frequency of the commonest, times its similarity. In nested children, the statistics count rows, which scales all of a clause's scores alike.
- **Tried:** without a gate, the shards of an upgrade ranked by their release, so the score stays 1 below cluster version 5 (`test_mixed_release_searches.py`). Also, the similarity alone as the score needs no counts, but ranks differently beside a text field.
- **Test:** `test_fuzzy_keyword_ranks_exact_match_first` in `tests/known_issues/test_search_answers.py`; `list_term_requests` in `tests/compatibility/combination_cases.py` compares the scores.
- **Cost:** A scored clause counts the rows with a value, and reads the whole column if that has arrays. On 500,000 rows, a dev build on a busy machine took a median of 39 ms instead of 36, and with arrays 256 ms instead of 128. Filters are unchanged.
