# Liveness: directory check or cached bitmaps

## Problem
An index entry is live if the row directory holds its version at the snapshot. That check reads 8 bytes of a 16 MB
column (at 2M rows) at a random position. Lucene reads one bit of a per-segment bitmap. An early prototype counted
matches 2-3x faster with a bitmap, so the question was whether to cache the rule in one.

## Options
1. **Directory check.** No further state. A search calls it only for competitive candidates, in prefetched batches.
2. **Cached bitmap.** Measured at its best: one bit per version, built once before the measurement and never updated.
   It is in `crates/freshdex-query/examples/query_benchmark/liveness.rs` at `9180795`.

## Measurements
`query_benchmark --rows N --cache-dir DIR liveness` at `0d79d6c`: the reference keyword queries on a churned shard. Mean
thread CPU time in µs, range of three alternating rounds, on a shared AMD EPYC VM with a load average of 30-40.

| | Directory, 200,000 rows | Bitmap | Directory, 2M rows | Bitmap |
|---|---|---|---|---|
| Top 10 | 11.3-15.2 | 11.3-15.3 | 21.9-25.2 | 22.5-23.9 |
| Top 10, `stock > 0` (reference) | 11.9-12.4 | 11.5-12.2 | 22.1-22.6 | 22.6-22.9 |
| Exact count | 46-63 | 36-48 | 276-352 | 187-214 |
| Exact count, `stock > 0` | 78-92 | 62-68 | 410-429 | 330-368 |
| Building the bitmap | | 2,050 | | 14,200 |

The `filter` and `knn` classes were not measured with a bitmap.

## Choice
The directory check. The bitmap gains nothing on top-k searches. It saves about a third on exact counts, and about a
fifth once a filter has to read the row anyway.

The costs that the measurement leaves out are larger. A bitmap is valid for one snapshot, and every batch makes a new
one. Rebuilding it costs as much as it saves on about 180 filtered counts, so it would have to be maintained: one more
random write per changed index on the write path, and an undo of those bits for older snapshots.

The wrong guess was the factor of 2-3. With the row ids of a batch prefetched, the check's misses overlap.

Reconsider this if exact counts of common terms come to dominate a workload's CPU.
