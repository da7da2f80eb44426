# `knn_score` scores `cosinesimil` twice as high as OpenSearch 3.5

- **Found by:** the clients tester, with LangChain's `script_scoring` against an exact model.
- **Symptom:** the script `knn_score` with `space_type: cosinesimil` scores `1 + cos`. OpenSearch scores `(1 + cos) / 2` for every index that was created by 2.19 or later. A `min_score` of 0.9 should keep the rows with a cosine of at least 0.8, and keeps all rows from -0.1 on: of the vectors at 0°, 45°, 90° and 135° it returns three instead of one. The weight of the script in a `bool` or a `rescore` doubles too. That breaks QUERY-1 and QUERY-11, and no page lists the difference. The `knn` query on the same rows has OpenSearch's scores, and so have the script's other two spaces. 0.3.0 has the bug. The expected value is read from the source of the k-NN plugin 3.5.0.0, because the conda-forge build has no plugins: `KNNScoringSpace.CosineSimilarity` tests `indexCreatedVersion.onOrAfter(Version.V_2_19_0)`, and the notes of 2.19 list "Use one formula to calculate cosine similarity".
- **Cause:** `ExactScorer::convert_to_script_score` in `freshdex-vector/src/exact.rs` doubles the score of a cosine, which is the formula of releases before 2.19. Shards of 0.3.0 keep doubling it during an upgrade, so a fix must not merge their scores with the new ones.
- **Fix:** the clause `ExactVector` keeps its meaning on every shard, and the gateway boosts it by 0.5 (`Query::from_vector_script`). So the shards of both releases score alike, without a gate that could change the scores between two pages. Changing the shard's formula would have needed a second clause.
- **Test:** `test_exact_vector_scores.py`, which failed before, also with a node of 0.3.0. The plugin's source was read a second time.
- **Cost:** a threshold that was chosen for 0.3.0 must be halved. Until its upgrade, a node of 0.3.0 still answers with the doubled score as a gateway, and as a shard it scores the new query row by row instead of in file order.
