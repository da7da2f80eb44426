# Pages by score skipped rows during a rolling upgrade

**Found by** the search audit. With old and new replicas, `search_after` on `[_score, _id]` skipped 18-72% of the matches.

**Cause.** The [fix for pages across a flush](new-score-pages-across-flush.md) made new replicas count document frequencies that old ones sample.

**Fix.** Replicas count them only from cluster version 3 on. Until then a flush shifts a cursor, as in `dd3df4c`, and so can the rise itself.

That remainder cannot be fixed. A `dd3df4c` node answers from its own replicas, whose scores change with a flush whatever the new release does, and a
new replica that counted exactly would disagree with them on every page. An error is no alternative. A cursor holds only a score and keys, so a
new node cannot tell that a flush has run since the previous page. It would have to refuse every later page by score during an upgrade, and old nodes would still answer them.

**Tests.** `search_uses_sampled_frequencies_until_the_upgrade_is_complete`, and for the remainder
`known_issue_flush_changes_a_score_cursor_until_the_upgrade_is_complete`.
