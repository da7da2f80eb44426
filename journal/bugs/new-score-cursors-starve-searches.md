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

Pinned snapshots still sample: their files never change, and they can be arbitrarily far behind the cached counts.

**Tests.** `repeated_exact_count_reads_only_the_new_removals`, `first_search_of_a_file_has_the_exact_token_count_within_its_time_slice`,
`exact_statistics_equal_those_of_the_live_texts_in_any_order_of_snapshots` and `snapshot_before_the_initial_marks_does_not_share_cached_counts`.

**Cost.** Opening a file with a text of over 40 tokens reads all its postings, also at a restart and in each child of a split. It keeps 4 bytes per
live entry. Each later removal takes 20 bytes until a merge, and the cache at most 1/128 of the file. No format changes. In a shard with dead text, a
scroll's scores can differ slightly from those of a plain search.
