# Pages by score skipped rows during a rolling upgrade

**Found by** the search tester. With old and new replicas, `search_after` on `[_score, _id]` skipped 18-72% of the matches.

**Cause.** The [fix for pages across a flush](new-score-pages-across-flush.md) made new replicas count document frequencies that old ones sample.

**Fix.** Replicas count them only from cluster version 3 on. Until then a flush shifts a cursor, as in `dd3df4c`, and so can the rise itself.

**Test.** `score_cursor_uses_sampled_frequencies_until_the_upgrade_is_complete`.
