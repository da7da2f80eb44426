# `dfs_query_then_fetch` scores expanded words with each shard's statistics

- **Found by:** the suspects tester.
- **Symptom:** fuzzy words, phrase prefixes and `cross_fields` ranked differently from one shard.
- **Cause:** the first phase collected only the tokens that the query names.
- **Fix:** each shard adds its own first `max_expansions` terms. The first ones of the index are among those of every shard that has them, so their counts are complete, and the search chooses its expansions from the sums. The variant `ScoringStatistics::Complete` needs cluster version 5; until then the old scores remain.
- **Tried:** taking a token's count from the prepared query, which drops the tokens that its shard lacks. `cross_fields` and nested text need them for their blended weights.
- **Test:** `GlobalStatisticsTest` in `tests/known_issues/test_search_answers.py`, which compares all scores with those of one shard.
- **Cost:** A DFS search expands its words twice.
