# `more_like_this` on tags reads all tags of the shard once per selected term (open)

- **Found by:** the tester of the last fixes.
- **Symptom:** 100,000 rows have 25 rare tags each in a `keyword`. The search for the rows like one of them takes 100 ms of CPU time, against 2-3 ms in 0.3.0 and in the build before a8c411e1. With `max_query_terms: 1` it takes 5 ms. On 500,000 rows with 10 tags, one liked row takes 156-204 ms instead of 11-34 ms, and three take 290 ms instead of 33 ms. The answers are right, and a keyword with one value per row is unaffected. **a8c411e1 has caused it.** "Similar rows ignore rare keywords" names this cost as not measured.
- **Cause:** each selected keyword is now a fuzzy query without edits. `collect_keyword_statistics` calls `count_totals` for each such clause, and that visits all values of a column with several cells per row. The totals of a field are the same for all clauses of a search, but neither `add_leaf_statistics` nor `rewrite_fuzzy_keyword` keeps them.
- **Test:** `test_open_similar_tags_scan_rows.py`.
