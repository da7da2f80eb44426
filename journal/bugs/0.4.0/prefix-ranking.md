# A phrase prefix under `index_prefixes` ranks by words outside of the phrase (open)

- **Found by:** the tester of the fixes to bulks.
- **Symptom:** for `match_phrase_prefix` of `red sh`, OpenSearch 3.5 ranks `red shoe` above `red shirt red`. Freshdex ranks it last of four matches. A prefix alone gives every row the score 1, where OpenSearch uses BM25. The manual names neither difference, so that breaks QUERY-1.
- **Cause:** `create_unlimited_phrase_prefix` takes the score from the earlier words alone, so it counts their occurrences that no completion follows. **4ea1be47 has caused it:** the build from before these fixes gives OpenSearch's order for `red sh`.
- **Test:** `test_indexed_phrase_prefix_ranks_by_its_occurrences` in `test_open_prefix_ranking.py`. It passes without `index_prefixes`.
