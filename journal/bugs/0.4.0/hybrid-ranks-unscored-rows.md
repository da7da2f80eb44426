# `hybrid` ranks the rows that a subquery scores 0

- **Found by:** the clients tester, by reading the neural-search plugin's source.
- **Symptom:** a subquery such as `bool` with `should` and `filter` also matches rows with a score of 0. OpenSearch leaves those out of that subquery's ranking (`HybridTopScoreDocCollector.isNonCompetitiveScore`). Freshdex ranks them. If the shopper's word matches no row, `min_max` gives each of them the full 1.0, and reciprocal rank fusion gives them the first ranks in any case. So arbitrary rows of the filter displace the nearest neighbors: in the test, both hits are rows that neither have the word nor are near. That breaks QUERY-1 and QUERY-15. With `must` in place of `should` the nearest row is first. Separately, `z_score` gives a score that equals the mean 0.001, where OpenSearch gives it the highest score of the ranking; that was only read from both sources. 0.3.0 has the bug. The expected values are read from the source of the plugin 3.5.0.0, because the conda-forge build has no plugins.
- **Cause:** `rank_hybrid` in `freshdex-query/src/phases/ranking.rs` passes every hit of a subquery to `fuse_rankings`, and `normalize_scores` returns 1 if the highest score equals the lowest, also if both are 0.
- **Fix:** `rank_hybrid` drops a subquery's hits without a positive score before they are rescored. `z_score` returns the highest score for one that equals the mean as a float. Both were read a second time from the plugin's source.
- **Not changed:** the total and the aggregations still cover all matches. The plugin's `HybridBulkScorer` also hides a row from them if its scores are 0 or no longer competitive, which depends on the order of the rows and on `size`.
- **Test:** `test_hybrid_rankings.py`, which failed before; `z_score_of_the_mean_is_the_highest_score`; and `check_hybrid` of the model test, which now has subqueries with such rows.
- **Cost:** a subquery with only filters ranks no row, as in OpenSearch.
