# A `boolean` still scores 1 under `min_score` in some filters (open)

- **Found by:** the tester of the fixes to bulks.
- **Symptom:** `function_score` with `min_score: 0.8` around a `term` on a `boolean` that scores 0.43 matches no row as the query or in `bool.filter`, as in OpenSearch 3.5. In `constant_score`, `post_filter` or a `filter` aggregation it matches three rows, where OpenSearch matches none. A `_delete_by_query` with that `constant_score` deletes them. That breaks QUERY-1.
- **Cause:** `convert_clauses` in `boolean_terms.rs` does not enter `ConstantScore`, and `score_boolean_terms` visits neither the post filter nor the filters of aggregations. The wrong rows are older than cb0c3f4f. Since then, one clause selects different rows in different positions.
- **Test:** `test_min_score_in_constant_score_uses_the_score_of_a_boolean` and `test_min_score_in_post_filter_uses_the_score_of_a_boolean` in `test_open_filtered_scores.py`. The clause passes in `bool.filter`.
