# A phrase prefix under `index_prefixes` ranked by words outside of the phrase

- **Found by:** the tester of the fixes to bulks. 4ea1be47 had caused it.
- **Symptom:** for `match_phrase_prefix` of `red sh`, OpenSearch 3.5 ranks `red shoe` above `red shirt red`. Freshdex ranked it last. A prefix alone gave every row the score 1.
- **Cause:** the score came from the earlier words alone, so it counted their occurrences that no completion follows.
- **Fix:** the missing rule is that all completions are one term. One pass over their postings gives its frequency in each row and its document frequency, also under DFS. A phrase then has OpenSearch's score exactly. Below cluster version 5, the first 50 completions give the score, as in 0.3.0.
- **Not exact:** a prefix alone has OpenSearch's order, and a score within 2% of it on the 7 rows that were compared. The average length of OpenSearch's field of prefixes would take a scan of all terms, so it is estimated. Within `nested`, the prefix has the weight of its commonest completion.
- **Test:** `test_prefix_ranking.py`, which failed before; `list_indexed_prefix_requests` of the differential test.
- **Cost:** a scored prefix decodes its postings instead of using a cached bitmap. For 200,000 matches it took 29 ms instead of 21 ms (a dev build against a release build, on an overloaded machine, median of 7).
