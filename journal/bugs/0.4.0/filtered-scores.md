# A `boolean` scored 1 under `min_score` in some filters, and within `nested`

- **Found by:** the tester of the fixes to bulks.
- **Symptom:** `function_score` with `min_score: 0.8` around a `term` on a `boolean` that scores 0.43 matched no row as the query, as in OpenSearch 3.5. In `constant_score`, `post_filter` or a `filter` aggregation it matched three rows, which a `_delete_by_query` deleted. Within `nested` a `boolean` scored 1 and a fuzzy `keyword` was weighted by rows, and `cross_fields` did not blend booleans.
- **Cause:** the gateway predicted which scores a shard would observe, with a second and incomplete copy of the compiler's rule.
- **Fix:** the gateway predicts nothing. `visit_clauses_mut` reaches every clause of a request, each boolean term is marked, and only the compiler's `ScoreUsage` decides whether it is scored. `ValueCounter` counts rows or children, for booleans and fuzzy keywords alike, also under DFS.
- **Wrong guess:** that the blending of texts was right and only had to be shared. The differential test showed that OpenSearch also limits the frequency by the token count of the smallest field, which Freshdex missed for texts too.
- **Test:** `test_filtered_scores.py` and `test_rankings.py`, whose three cases failed before; `list_boolean_requests`, `list_child_score_requests` and `list_cross_field_requests` of the differential test.
- **Cost:** a scored `boolean` or fuzzy `keyword` within `nested` reads that field in all children of the shard, once per clause. For 1M children it took 48 ms instead of 26 ms (a dev build against a release build, on an overloaded machine, median of 7). `bool.filter` and `score_mode: none` avoid that.
