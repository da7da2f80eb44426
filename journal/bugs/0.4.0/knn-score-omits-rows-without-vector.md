# `knn_score` omits the matches that have no vector

- **Found by:** the clients tester, by reading the k-NN plugin's source.
- **Symptom:** a `script_score` with the script `knn_score` drops each match of its `query` that has no vector from the hits, the total and the aggregations. In OpenSearch a script only scores, and this one returns 0 for such a row (`KNNScoreScript.execute`), so the row is the last hit. A shop that ranks its filter's matches by similarity therefore loses the listings whose embeddings are not computed yet, and their facet counts. That breaks QUERY-1, and no page lists the difference. With a vector in every row, the total is right. 0.3.0 has the bug. The expected value is read from the source of the plugin 3.5.0.0, because the conda-forge build has no plugins.
- **Cause:** `Query::ExactVector` in `freshdex-query/src/compile/mod.rs` adds `Filter::HasEntry` to the query's filter. The simulation's model (`ReadKind::ExactVector`) has the same rule.
- **Fix:** the gateway sends the script's `query` as the filter of a `bool`, and the vector clause as its optional clause, which the shards of every release execute alike. The plan `rank/exact_vector.rs` offers the matches without a vector after its scan, unless the page is already full of positive scores. The bare clause keeps its meaning for gateways of 0.3.0, so the simulation's rule for it stays.
- **Test:** `test_exact_vector_scores.py`, which failed before. The model test of `freshdex-query` draws both forms, with and without the boost of a cosine.
- **Cost:** a change by query with this script now also changes the matches without a vector, as in OpenSearch. A short result takes one more pass over its matches.
