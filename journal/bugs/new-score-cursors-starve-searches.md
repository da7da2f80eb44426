# Searches with a score cursor timed out and starved others under writes (open)

**Found by** a developer, after [a failed attempt](new-from-pages-across-flush.md). It is a regression of the [exact statistics](new-score-pages-across-flush.md).

**Causes.** While one search scanned a new file, every other one spent its time slices waiting for it, on the threads of cheap searches. Each search
also summed the lengths of all dead entries again. And the longer a search had been queued, the more dead entries it had to look up in the row
directory, so a backlog fed itself.

**Fix.** A search that needs a long scan goes to the pool of expensive queries at once. The sums are cached for each 64 entries. A file on which such a
search has run records the version of each later removal. Postings are checked against the marks a group at a time.

**Tests.** `exact_statistics_of_an_old_snapshot_need_no_row_directory` and `exact_token_count_is_completed_by_searches_that_exceed_their_deadlines`.

**Cost.** About 4 more bytes per entry of those files. Such a search remains linear in the postings of its words, and waits for the scan of a new file.

**Measurement.** One run of 30 s with release builds on a loaded machine: one node with 2 cores, 1M rows of 100 to 300 tokens, 2,000 replacements/s, a
forced merge, and 100 searches/s each with and without `sort: ["_score", "_id"]`.

| Build | Busy cores | p99 with the sort | p99 without it |
|---|---|---|---|
| `dd3df4c` | 0.44 | 28 ms | 27 ms |
| Before the fix | 1.21 | 9.0 s | 8.4 s |
| After it | 0.84 | 1.4 s | 74 ms |

At 10,000 replacements/s, where `dd3df4c` had a p99 of 7 s and no failure, 2,660 of 3,000 sorted searches still failed on a development build
that lacked only the check by groups. That load was not repeated on a release build.

**Remainder.** Each such search counts the live postings of its words again. `known_issue_exact_statistics_are_linear_in_the_postings` measures that
work by the polls for cancellation. A fix would cache the counts and update them at each removal, which was not tried.
