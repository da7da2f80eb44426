# What the tester of the fixes to scripts, dates and rebuilds ran

These runs preceded the undoing of [the lenient dates](lenient-date-spellings-refused.md) and of [the wider `ignore_malformed`](malformed-setting-omits-field-types.md). The differences in `binary` and `date_optional_time` below came from that code.

| Run | Count | Result |
|---|---|---|
| Scripts against OpenSearch 3.5: order of maps, boxed types | 2,306 cases | No boxed form that OpenSearch accepts is newly refused. No wrong stored value at version 5 |
| The first 1,232 on 0.3.0 and on a mixed cluster, then a replay | 2,502 rows | Equal after the replay. [script-order-during-upgrade](script-order-during-upgrade.md) |
| Scripts on objects of up to 250,000 keys, and bulks of 8,000 scripts on the whole source | 77 | The statuses of the earlier build |
| Date spellings in rows and ranges, against OpenSearch | 8,568 | Only the lenient cases below are new |
| Dates that 0.3.0 has written, after the upgrade | 2,210 rows | [upgrade-keeps-old-date-readings](upgrade-keeps-old-date-readings.md) |
| Patches of dates and children through a rolling upgrade, and a replay | 2 runs of 800 | Correct |
| Dates, mappings and detection on a mixed cluster | 3 clusters | [date-parsing-during-upgrade](date-parsing-during-upgrade.md) |
| `ignore_malformed` against OpenSearch; after a restore, a split and a template | 2,542 observations | [malformed-setting-change](malformed-setting-change.md) |
| Year numbers at versions 4 and 5 | 1,680 queries | No false 400 at version 5, and no wrong answer at version 4 |
| Random `min_score` queries in changes, against OpenSearch | 4,500 | [change-refuses-row-below-min-score](change-refuses-row-below-min-score.md) |
| Random rebuilds against a new index | 1,600 | No missed value. The earlier build missed one in 6 of 340 |
| Writes during a paused rebuild | 1,879 | None was wrongly accepted or refused |
| Writes through all nodes right after a rebuild's start | 192 | All refused |
| Rebuilds beside writers, with pauses and kills | 96 | No missed value; many failed for a value that raced with their start |
| Consecutive rebuilds with scripts and cancellations, then a replay | 144 indexes | Equal after the replay |
| Points and objects written during a rebuild | 46 | Correct |
| Exports of a real 0.1.0 and of its upgrade, into three builds | 24 imports | As documented |
| A limited key with small and 300 KB bodies | 46 requests | No disclosure. The earlier build disclosed aliases in 4 |

## Small differences, without an entry

- A sum of the doubles in `ctx._source.values()` gets 400 in an update if the reverse order changes its last bit, as for 0.1, 0.2 and 0.3. That follows from the documented rule, but depends on the row, and 0.3.0 ran it.
- Under `index.mapping.ignore_malformed`, a `binary` now accepts an object, which OpenSearch refuses.
- `date_optional_time` now accepts `2024-2-9T1Z` and `2024-2-9t1:2:3z`, which OpenSearch refuses.
- A `boolean` indexes `"TRUE"`, which OpenSearch treats as malformed. 0.3.0 does so too.
- After an update by query with a script, a later update iterated an unchanged object in the order of its hashes in OpenSearch, and in its former order here. Seen once.
- A write that adds a field beside a `nested` object fails a running rebuild that disables the field's object. Seen once.
- OpenSearch differed in 17 queries that have a `script` query and a `min_score` below `must_not`. In the ones that were read, it disregards the `min_score`.
- On several shards, OpenSearch can reach `max_expansions` where no shard does here, so a change selects more rows. That now also holds below a `min_score`.

## Not tried

- The refusal of a purge (0505b58b) was only read; purges ran at version 5 only.
- Rebuilds of the stored-only fields of 0.2.0, and an import during a rebuild.
