# Leads from the tests of dd3df4c

Audits had read these in the code or seen them once. A link leads to the entry that has the attempt and the fix.

## Possible loss or wrong answer

| Lead | Result |
|---|---|
| A disconnected client's write applies over its retry | [Fixed](new-abandoned-write.md) |
| A deletion by `term: ""` or `exists: ""` | [Fixed](answer-07-empty-operand.md) |
| Noops do not count toward `max_docs` | [No bug](new-by-query-size-is-limit.md) |
| A repeated change of settings returns early | [Fixed](answer-01-repeated-mapping.md) |
| A change of several indexes gets 503 after changing some | [Fixed](loss-09-bulk-400-after-commit.md) |
| A distant seal of version 1 proves a loss | [Fixed](new-distant-version-1-seal.md) |
| The scrubber skips pinned files; a truncated file raises SIGBUS | Fixed: [pinned](loss-16-altered-cache.md), [truncated](new-truncated-cache-file.md) |
| Part of a Delta table is imported | [Fixed](tool-18-import-of-ordinary-files.md) |
| A `scaling_factor` of 17 digits changes | [Fixed](new-scaling-factor-changes-on-restart.md) |
| Scores vary with dead text | [Fixed](new-score-pages-across-flush.md) from cluster version 3 on |
| Pages by `mode: sum` near 1e14 | [Fixed](new-scaled-sum-pages.md) |
| `max_score` of later pages; the default of `gc_deletes` | [Fixed](new-remaining-small-differences.md) |
| A blank header of `_msearch` | [Fixed](new-msearch-blank-header.md) |
| Recall of 0.87 on collinear vectors | Not reproduced. With 30,000 vectors of 64 dimensions and 210,000 of 32 on one line, recall@10 of 100 queries was 1.0 in all three spaces, after the load, a flush and a merge. The original data is unknown |
| `_stats` at a split's switch | [Fixed](new-stats-overcount-in-split.md) |
| `filter_path` or a patch alters `"\ud83d"` | `filter_path` keeps it in a get and a search. Patches are [fixed](new-patch-alters-half-surrogate.md) from cluster version 3 on |
| A `dd3df4c` node drops a manifest's `epoch_ends` | [Fixed](new-upgrade-drops-epoch-ends.md) for segments that return after the upgrade |
| `send_refused_put` recreates a deleted manifest on MinIO | Reproduced, without a loss or a wrong answer. A proxy held the probes of revision 2 until revision 6 had been written and deleted, and MinIO then stored one. The shard was red for the outdated revision, refused reads after a cold start, and had all 15 rows once the manifest was put back. A held attempt of the owner's own PUT does the same, so the probe stays. In a deleted index, the coordinator collected the recreated manifest after 105 s |

## Possible crash, hang or wrong refusal

| Lead | Result |
|---|---|
| A segment is retried forever | [Fixed](new-segment-retried-forever.md) |
| One shard holds all permits | [Fixed](new-index-holds-all-permits.md) |
| A nested patch parses a large object without a charge | [Fixed](limit-04-alternating-patches-and-scripts.md) |
| A new field makes patches rewrite large rows | [Fixed](new-added-field-rewrites-large-rows.md) |
| A large `null_value` amplifies | [Fixed](limit-05-copy-to-amplification.md) |
| `_flush` of 3,000 text fields takes 79 s | Not reproduced. 300 rows with all fields took 1.0 s, during which two writes and a count took at most 0.22 s together. 500 rows took 8.3 s on an overloaded machine |
| Export and import need gigabytes | [Fixed](new-transfer-memory.md) |
| The size limit of a mapping fails valid items | [Fixed](new-mapping-size-fails-other-items.md) |
| Names of multi-fields have no length limit | [Fixed](new-dynamic-template-exhausts-memory.md) where it did harm |
| A node is removed and rejoins for 50 s after a slow link ends | Not reproduced. Under writes, one of three nodes had up to 300 ms added to each direction for 15 s. In four runs, two with the coordinator, health was green after 3.7-3.9 s, and no node left until 40 s after the fault |
| Cold starts slow down with each restart | [Fixed](new-stale-registrations.md) |
| Each child of a split downloads its parent | [Fixed](new-children-download-parent.md) |
| A split's limit ignores remembered deletes | [Fixed](new-split-limit-ignores-deletes.md) |
| A pause of a snapshot's holder gives 404 | [Fixed](new-snapshot-lost-in-pause.md) |
| Rows of 1,001 levels or exactly 8 MiB | [Fixed](new-documents-at-their-limits.md) |
| `1e999` in a template | [Fixed](new-template-with-huge-number.md) |
| A strict object after the upgrade | [Fixed](new-upgrade-strict-object.md) |
| `ignore_unavailable` in a change by query | [Fixed](new-small-write-differences.md) |
