# Searches with a score cursor timed out and starved others under writes

**Found by** a developer, after [a failed attempt](new-from-pages-across-flush.md). It was a regression of the [exact statistics](new-score-pages-across-flush.md).

**Causes.** Each such search counted all postings of its words, and summed the lengths of the dead entries. The first one on a new file
scanned all of that file, and every other one waited for it.

**First attempt.** Such searches went to the pool of expensive queries at once, and the sums were cached for each 64 entries. That protected other
searches, but these stayed linear in the postings. With 1M rows of 100 to 300 tokens and 2,000 replacements/s on 2 cores, their p99 fell
from 9.0 to 1.4 s, against 28 ms for `dd3df4c`.

**Fix.** Exact statistics are now cheap enough for every search, so a score cursor is no special case.

- The writer maintains the exact token count with the other totals. A file stores only rounded lengths, so a replica sums the exact ones from the
  postings before it publishes the file. No search waits for that.
- A file logs its removals, and caches the live count of each list of at least 256 postings with the log's length. A search probes the list for
  the removals since then, or counts it again if that is cheaper. The cache has no lock, and serves older snapshots too.

Pinned snapshots sampled at first, and the apps audit found that a `_delete_by_query` with `max_docs` then chose other rows than the same search. Those
pinned at cluster version 3 are now exact too (`pinned_snapshot_has_the_scores_of_a_plain_search`). One that is far behind the cached counts reads the postings of its words.

**Tests.** `repeated_exact_count_reads_only_the_new_removals`, `first_search_of_a_file_has_the_exact_token_count_within_its_time_slice`,
`exact_statistics_equal_those_of_the_live_texts_in_any_order_of_snapshots` and `snapshot_before_the_initial_marks_does_not_share_cached_counts`.

**Cost.** Opening a file with a text of over 40 tokens reads all its postings, also at a restart, but [once per node](new-split-stalls-with-long-texts.md). It keeps 4 bytes per
entry. Each later removal takes 20 bytes until a merge, and the cache at most 1/128 of the file. No format changes.

**Measurement.** Three runs of 30 s per release build on an otherwise idle 32-core machine, with two loads at once on separate nodes. One is the reference
workload (one node, 250,000 writes/s). The other has 2 cores, 400,000 texts of 60-200 tokens, 8,000 replacements/s and 3,000 sorted and 3,000 other searches.

| Build | Reference: CPU µs per keyword search | Busy cores | Refusals | Sorted searches: median | Timeouts |
|---|---|---|---|---|---|
| `dd3df4c` | 136-144 | 5.7-6.1 | none | 9-11 ms | none, at a p99 of 3-6 s |
| `a171bc1`, before the fix | 143-191 | 5.9-7.1 | none | 5.9-7.7 s | 268-629 |
| `739d5a7`, which asked the row directory about recent removals | 262-305 | 7.0-7.5 | in 2 runs | 58-88 ms | 50-90 |
| `fdabae7` | 200-251 | 6.4-7.1 | none | 54-61 ms | 0, 74, 85 |

The later medians include a single node's GET per view. The second load saturates its node for seconds on every build, and the
searches without a sort time out as often as the sorted ones.

The remaining timeouts had [another cause](new-frequent-words-saturate-node.md), which is fixed.
