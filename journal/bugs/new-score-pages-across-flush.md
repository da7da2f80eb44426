# Pages by `_score` repeated or skipped rows across a flush

The clients audit found it: without any write, `search_after` on `[_score, _id]` repeated up to 369 of 4,000 matches.

**Cause.** With dead entries, a document frequency is sampled at positions that depend on the files. The cursor is the raw score.

**Fix.** A search that sorts by `_score` and a further key counts live postings exactly. Pinned snapshots keep sampling, because their files
never change.

**Second fix.** The average length was an estimate if dead texts had over 40 tokens, and a merge that dropped them changed it. A file stores only
rounded lengths. Such a search now sums the exact ones from the file's postings, once per file, and subtracts those of the dead entries. The sum
continues across timeouts, and takes 4 bytes per entry. With 100,000 rows of about 200 tokens, of which 5% were replaced, the first search took
417 ms, and the median rose from 0.51 to 0.74 ms (development build, loaded machine). On a much larger shard, the first such searches after
a merge can time out. An average of the rounded lengths would be stable and free, but would break the promise of exact scores in a shard without dead text.

**Tests.** `score_cursor_is_the_same_after_a_flush_and_a_purge` and `score_cursor_of_long_texts_is_the_same_after_a_flush_and_a_purge` in
`cluster_processes/ranking.rs`.

**Cost.** Such a search reads each posting of its words if the shard has dead text. With 500,000 rows, of which 5% were replaced, the median
for a word in 14% of them rose from 0.33 to 0.56 ms (development build, loaded machine).

[Incremental statistics](new-score-cursors-starve-searches.md) have since replaced both fixes and their costs.
