# A change by query is refused for a `max_expansions` that it does not reach

- **Found by:** the tester of the fixes to scores and scripts, from the code, and by a comparison with OpenSearch 3.5.
- **Symptom:** an index has two shards and the titles "red shoe" and "hat". An `_update_by_query` has a `function_score` with `min_score`, whose only function is a `weight` with a fuzzy word or a phrase prefix as its filter. It gets 400 "raise [max_expansions], or remove the [min_score] of a score by term frequencies". But the clause has one expansion, and the score has no term frequency, so neither advice applies. The same happens with that clause as the query under `boost_mode: replace`. A plain `match` in its place succeeds. The changelog refuses only changes "whose rows depend on `max_expansions` or on a `min_score` over BM25". **0c130ac3 has caused it:** OpenSearch, 0.3.0 and the build before it update the one row.
- **Cause:** `replace_clauses` in `by_query/uncertain_rows.rs` bounds a `MinScore` by `MatchNone` and by its whole query once it contains a clause that has bounds, even if those select the same rows.
- **Fix:** a score is uncertain only for a row that lies between the two forms of one of its clauses. The bounds of a `min_score` are now its own matches with and without those rows. Below a `knn`, every row stays uncertain.
- **Test:** `test_unreached_expansions.py`, which failed before. It also has reached expansions that raise or lower a score, in a row and in its children.
- **Cost:** the search for uncertain rows has each such clause twice more.
