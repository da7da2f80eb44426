# Pages by `_score` repeated or skipped rows across a flush

The clients tester found it: without any write, `search_after` on `[_score, _id]` repeated up to 369 of 4,000 matches.

**Cause.** With dead entries, a document frequency is sampled at positions that depend on the files. The cursor is the raw score.

**Fix.** A search that sorts by `_score` and a further key counts live postings exactly. Pinned snapshots keep sampling, because their files
never change.

**Remainder.** The average length is an estimate if dead texts have over 40 tokens, and a merge that drops them changes it. The index stores
only a rounded length per entry, so an exact value needs a new file format, or a scan of all postings. An average of the rounded lengths
would be stable, but would break the promise of exact scores in a shard without dead text.

**Test.** `score_cursor_is_the_same_after_a_flush_and_a_purge` in `cluster_processes/ranking.rs`.
`known_issue_score_cursor_of_long_texts_changes_with_a_purge` shows the remainder.

**Cost.** Such a search reads each posting of its words if the shard has dead text. With 500,000 rows, of which 5% were replaced, the median
for a word in 14% of them rose from 0.33 to 0.56 ms (development build, loaded machine).
