# A change by query selected other rows than OpenSearch for `-0.0`, `min_score` and `max_expansions`

- **Found by:** the audit of the listed differences.
- **Symptom:** `gte: 0.0` deleted a row with `-0.0`, which OpenSearch orders below 0. A boosted `min_score` changed 3 rows, and none in OpenSearch, which drops the boost when it needs no score. On several shards, a reached `max_expansions` and a `min_score` over BM25 select by the other rows of a shard, which are not those of OpenSearch.
- **Cause:** the index has one value for both zeros, and the routing differs.
- **Fix:** each such clause has a narrower and a wider form, which bound the matches of the whole query (`by_query/uncertain_rows.rs`). Before the first batch, the change reads the rows between the bounds from its snapshot. It gets 400 if there is one, or for zeros, if its source has `-0.0`. A bound of `-0.0` and a `boost` above a `min_score` get 400 at once.
- **Rejected:** refusing each bound of 0, which is ordinary input; indexing `-0.0` apart, which would make searches arithmetically wrong and need a repair of all old rows; flipping all clauses at once, which misses a row with one zero of each sign.
- **Not a bug:** on one shard, the selection is that of OpenSearch after a merge. Before one, OpenSearch counts deleted rows and expands segment by segment, so it has no single result.
- **Test:** `test_uncertain_rows.py`.
- **Cost:** a change that compares a `float` or `double` with 0 first reads that field of the rows with 0 that it decides. For 200,000 such rows that took 0.4 s in a dev build. One with fuzzy words or a phrase prefix runs one more search. A `min_score` over BM25 now gets 400 in a change of several shards.
