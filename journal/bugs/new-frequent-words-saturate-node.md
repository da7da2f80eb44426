# Searches for frequent words timed out on a node that `dd3df4c` could serve

**Found by** a developer, in the [measurement of the exact statistics](new-score-cursors-starve-searches.md): 0-85 of 3,000 searches timed out, and none on `dd3df4c`.

**Cause.** A memtable lists each occurrence of a word. The exact count read the removal marks once per occurrence, about 11 times per entry for the most frequent
word. That took a node near its limit over it. The replacements matter only because they keep a large memtable: without the 10 most frequent words, no search timed out
even at 20,000 replacements/s.

**Fix.** The repetitions are removed before the count. That also ends a needless second pass, on every release: a list with over 4 occurrences per entry was taken for
mostly dead. Sampled counts, and lists that an `and` query filters, are counted as before. No score or format changes.

**Measurement.** One node on 2 cores, 400,000 texts of 60-200 words with a Zipf distribution, and for 30 s 8,000 replacements/s and 200 searches/s for two words of that
distribution. Half of the searches sort by `[_score, _id]`. Three release builds ran at once on separate cores, six times. The host had other tenants in the later runs.

| Build | Timeouts of 3,000 sorted searches, by run | Refusals | CPU seconds of the HTTP and query threads |
|---|---|---|---|
| `dd3df4c` | 0, 0, 273, 282, 94, 0 | 0-51 | 35-58 |
| `54c6607`, before the fix | 0, 0, 449, 364, 443, 298 | 69-238 | 48-59 |
| `4871f9c` | none | none | 24-48 |

**Tests.** None fails without the fix, because only the CPU time differs, and tests assert no duration. `scores_equal_those_of_live_entries_alone_in_every_snapshot`
and the query model check the results.
