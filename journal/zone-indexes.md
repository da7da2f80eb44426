# Zone indexes: array attributes, keyword order and facets

## Problem
On 2M storefront rows, a counted filter on an array took 220-570 ms, a page of all rows with five facets 1,340 ms, and a sort by a unique
keyword 160 ms. Each row's list is its own allocation, and keyword ids have no order. Writes could not become dearer, and old snapshots had
to stay right.

The roofline for 2M rows: a filter on a frequent value is a bitmap of 250 KB, or about 20 µs. A facet is one cache miss and 4.5 increments
per matching row. A keyword range is two binary searches.

## Options
| Option | Verdict |
|---|---|
| The writer keeps lists inline, with undo records | A filter still scans 32 MB, and keywords get no order. Not built |
| The writer keeps a bitmap per frequent value | A cache miss per value and write, and each bitmap needs its own undo. Not built |
| An ordered index of keywords in the table's files | A new format, a liveness check per entry, and nothing for facets. Not built |
| Searches build immutable indexes per 65,536 rows, and read changed rows from the column | Chosen. One mechanism serves all three, and no file changes |

- **Staleness is per attribute.** A row's state says only that some column has changed, and nine writes of ten leave an array alone. So the
  writer appends to a ring buffer per zone and column, once a reader has created it. One swap per batch tells readers from which batch on
  that log is complete, which saves a fence per write. After an overflow, and for a snapshot older than the index, the states decide.
- **Builds are paid for by waste.** Searches add up the time that a current index would have saved. A first index is due at a sixteenth of
  its cost, a delta at half, and a rebuild at all of it. One search starts builds for 2 ms plus twice its own waste, per attribute.
- **The planner assumes that the indexes exist.** Otherwise it would avoid the scans that build them.
- **Shards omit rare terms**, and the merge proves the result exact or the gateway repeats the search. The cut is where the square root of a
  count is 4 below that of the shard's last bucket, so equal counts omit nothing and cause no repetition.

## Measurements
Node CPU time per request in ms, one shard of 2M rows, on a shared VM at load averages of 30-150. Identical runs differed by up to 2x, and
text matching became cheaper in between. The first table is from `scripts/compare-queries.sh`, where any request costs about 1 ms;
"before" also waited for a slower store. OpenSearch 3.5 ran on the same loaded machine.

| Search | Before | After | Under 4,000 writes/s | OpenSearch |
|---|---|---|---|---|
| Array filter of 3 values, counted | 574 | 1.3 | 0.8 | 5.7 |
| 3 array filters, counted | 402 | 1.8 | 1.1 | 8.8 |
| Category page with five facets | 54 | 4.3 | 5.4 | 61 |
| The same for all rows | 1,342 | 11 | 20 | 661 |
| 3 facets of all rows | 858 | 1.5 | 11 | 453 |
| `range` of SKUs | 318 | 0.9 | 0.8 | 93 |
| `search_after` a SKU | 197 | 1.7 | 1.2 | 10 |
| `date_histogram` of a month | 6.2 | 2.8 | 1.9 | 10 |
| `terms` filter of 1,000 sellers | 6.1 | 5.7 | 4.0 | 21 |

The steps after the first version, with 12 connections, one run each:

| Change | Search | Before | After |
|---|---|---|---|
| Fixed slots per row instead of offsets | counting's share of a category page | 33% | 22% |
| | page of all rows | 17 | 18 (no gain) |
| One sum of all zones' totals, and no check of existence in a table without gaps | 3 facets of all rows | 3.4 | 1.6 |
| Histograms and ranges count postings | `histogram`, `date_histogram`, `range` of all rows | 12, 15, 7.3 | 1.7, 6.5, 0.4 |
| Sorts use the zone index instead of block bounds | array filter, by price | 1.4 | 1.0 |
| A pattern's prefix in either case | `case_insensitive` SKU | 33 | 2.6 |
| A delta index of the changed rows | three counted array filters under writes | 2.1, 3.5, 4.9 | 0.8, 0.9, 1.9 |

Shared conjuncts and omitted terms were not timed alone. Neither was the write path, which gains one load per stored cell.

Growth, on rows with five attributes, where an empty request costs 0.34 ms:

| Search | 2M rows | 15M rows |
|---|---|---|
| Array filter, first page | 0.4 | 1.0 |
| Array filter of 3 values, counted | 0.9 | 3.7 |
| Array filter, by price | 1.3 | 2.8 |
| `prefix` of a SKU | 1.2 | 4.8 |
| `search_after` a SKU | 1.4 | 4.9 |

## Wrong guesses
- **That facets wait for increments.** Nine tenths of the counting loop's samples were on loads, half of them on the rows' offsets.
- **That a few stale rows are free.** A stale row costs about 2,000 times as much as an indexed one, so seconds of writes tripled a filter's
  time, long before a rebuild was due. Hence the delta.
- Prefetching the dictionary lookups of a large `terms` filter changed nothing measurable. The index searches dominate.

## Not solved
- Every search opens every zone, so a narrow keyword range grows with the table. That needs one order over the whole dictionary.
- After a replica opens, all searches are slow until they have built the indexes, and a loaded node can refuse some meanwhile.
- Facets have no delta, and the rows of a bucket with children are grouped from the column.
- On 8 shards, `terms` over 100,000 equally frequent values with a child still takes 32 ms at 1M rows, because no term can be omitted.
