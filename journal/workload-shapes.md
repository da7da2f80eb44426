# Workload shapes

## Problem
The query plans were tuned on the reference workload in a micro-benchmark. `scripts/measure-shapes.sh` ran every other
shape through a node. No write shape cost more than twice the reference (2.7x in a later run, for upserts only), and no
answer was wrong. The cliffs were all in
searches at 2M rows: facets (25x the reference search), `knn` with a 0.1% filter (18x), and filter and sort on arbitrary
attributes (11x).

## Method
The 32-vCPU AMD EPYC VM had a load average of 50 to 270 from other work, and **identical runs differed by up to 1.6x** in
CPU time. "Paired" figures are from `query_benchmark --rows 2000000`, with both binaries running at the same time and
differing only in this file's changes. Each row uses a shape that mainly one change affects. "Node" figures are single
runs of the script, minutes apart, between which the stored formats and the allocator also changed.

## Changes

| Change | Shape | Before µs | After µs | |
|---|---|---|---|---|
| A sort uses the index of its own field | Node, `any-attribute` | 2,786 | 716 | The reference filter took 190 in both |
| That scan gives up by its predicted length; a restarted search keeps its finished shards | The same | 716 | 529 | Not separated |
| Keyword sorts test blocks of ids, and reject ties with the threshold | `scan_all_by_brand` | 35,900 and 44,800 | 5,800 and 6,600 | Paired |
| Keys are prefetched and compared before a row is offered | `scan_all_by_id` | 45,500 and 58,600 | 43,200 and 44,500 | Paired; near the noise |
| `search_after` bounds the block comparison too | `scan_all_by_price_after_median` | Not measured | 920 and 990 | As fast as the first page |
| Exact vector search reads in file order, 8 KiB ahead, and rejects by score alone | `exact_vector` | 149,700 and 174,800 | 88,400 and 86,700 | Paired |
| Spans of 64 blocks with prefetching, attributes before existence, a quarter of the selectivity sample | `knn_0.1%` | 2,510 and 2,990 | 1,320 and 1,670 | Paired |
| | `knn_0.01%` | 1,980 and 1,900 | 1,190 and 1,150 | Paired |
| | `scan_count` | 2,210 and 1,550 | 1,320 and 1,340 | Paired |
| | `scan_all_by_price` | 900 and 1,360 | 940 and 930 | Paired; no clear gain |
| Terms buckets merge by hash and selection, not by two sorts; their strings are prefetched | Node, `facets` minus `count` | 3,000 | 1,930 | 1,140 once a restart keeps finished shards |
| Cache files are written in aligned 2 MiB pieces | Node, file pages that are huge | 37% | 97% | From `smaps_rollup` |
| | `knn` with no and with only huge file pages | 153 | 122 | Paired, once |
| | `fetch_20`, the same | 49 | 41 | `filter` and `keyword` did not change |
| A fetch prefetches only the columns that it reads | `fetch_20` | 38, 59, 34, 34 | 29, 43, 37, 37 | Paired; no clear gain |

An exact search whose estimate is three times its time slice now moves to the next pool at once, which saves up to
28 ms (computed, not measured).

## What failed
- **Spans alone made scans slower**: `scan_all_by_price` went from 860 to 1,530 µs and from 1,250 to 1,550. The earlier
  profile had blamed per-block dispatch, and predicted 2x. But those instructions had been running while cache lines
  arrived. Without them, half of all samples were on the kernel's loads. Prefetching 16 blocks ahead, which had not helped
  before, and loading the block versions as a slice only brought that shape back to where it was. The gain is in skipping
  the existence check for rejected blocks. The kernel reads about 15 GB/s here, so further gains need fewer bytes.
- **A 2 MiB `BufWriter` does not write 2 MiB.** It writes what it has when the next piece does not fit, and one short write
  misaligns all later ones, so Linux cannot cache them in huge folios.
- **The benchmark's exact probes were never expensive.** Their mean of 6 ms averaged probes with recall scans of the whole
  table. Where a selective `knn` filter makes those scans short, the mean is 0.3 ms. So the check is unchanged, and the
  scan became cheaper.
- **The time slice amplifies a cliff.** A search just above 3 ms is repeated on a pool of lower priority. `knn` with a 0.1%
  filter took 2.3 ms in the micro-benchmark and 10.8 ms in the node, with a p99 of 1.4 s. It now takes 2.0 ms; I did not
  isolate how much of that gain is the avoided restart.

## Recall on real embeddings
Nothing needed a fix: the lowest recall of any stage was 0.988 with seed 1 and 0.991 with seed 2. With under a fifth of the rows rotated, the
quantizer is not retrained, and recall was 0.99 or more for rotated queries. Their cost was not measured.

## Second measurement
Single runs of the script at 2M rows, as multiples of the same run's reference search. The second had a quieter machine, and
includes the work in [vector-index](vector-index.md), [attribute-indexes](attribute-indexes.md) and [keyword-index](keyword-index.md).

| Shape | First | Second |
|---|---|---|
| `facets` | 14x | 7.8x |
| `knn-0.1%` | 5.7x | 4.0x |
| `sorted` | 5.5x | 3.4x |
| `knn-1%` | 5.2x | 3.6x |
| `count` | 4.8x | 3.6x |
| `knn-0.01%` | 3.6x | 2.4x |
| `any-attribute` | 3.6x | 2.7x |

`burst` stalled for 30 s in the second run, which looked like a defect after idling. The kernel's log shows that another
process had taken 123 GB and was killed in the second in which the node resumed. A rerun cost the same as the reference.

Two whole-table operations were slower than in the first measurement, in one run each: a sort by a keyword took 9.7 ms
instead of 5.8-6.6, and exact vector search 102 ms instead of 87. Whether that is noise was not examined.

## Remaining gaps (not built)
- Counts, facets and field sorts visit every match of a common term.
- A selective range on a number without an index costs one column scan, which is nearly all of `knn-0.01%`. Block minima
  and maxima do not help when the values are unrelated to the row order.

## Every shape on one node, before release 0.2.0

```sh
cargo build --release
taskset -c 0-4 scripts/measure-shapes.sh --seed 12
```

The script takes about 9 minutes. It runs one node with 2 shards and no standby, at 10,000 writes/s and 1,000 searches/s,
for 6 s per shape, in the order of the table. The store answers a PUT in 20-80 ms.

The figures are from one run, with the node, the store and the generator together on 5 cores of a 32-vCPU AMD EPYC (Zen 5)
virtual machine. Other work used the other cores and the disk, so **CPU times of identical runs differ by up to 1.4x, and a
single stall sets the write p99 of a 6 s run.** CPU per write includes the node's fixed costs and the HTTP cost of searches,
so it is higher than at full load, and 6 s do not reach a steady state of merges. Ratios are to the reference shape. Each
recall rests on about 90 to 180 neighbors, so its sampling error is about 0.02.

| Shape | Difference from the reference |
|---|---|
| `hot-key` | One key takes 20% of the writes and of the searches |
| `key-ordered` | Ascending keys in bulks of 5,000 |
| `knn-N%` | The `knn` filter is a price range that N% of the rows pass |
| `count`, `facets`, `sorted` | 250 keyword searches/s with an exact count, with facets, or sorted by price or stock. The other columns show only the answer checks' queries |
| `burst` | Starts after 8 s without requests |
| `descriptions`, `vectors`, `deletes`, `re-creation` | Every write is of that kind, on the same 70,000 or so consecutive keys |
| `any-attribute` | No `index.sort.field`; filters on one or two random attributes, sorted by a random number or date |
| `long-keys` | 400-byte keys |
| `768-d` | 768-d vectors, and a tenth of the rows |

### 2,000,000 rows

| Shape | Write µs | Get µs | Filter µs | Keyword µs | knn µs | Write p99 ms | Search p99 ms | Recall | Failed | Wrong |
|---|---|---|---|---|---|---|---|---|---|---|
| reference | 30 (1x) | 20.5 (1x) | 135 (1x) | 128 (1x) | 346 (1x) | 87 | 3.6 | 0.978 | 0 | 0 |
| hot-key | 33 (1.1x) | 20 (1x) | 146 (1.1x) | 216 (1.7x) | 385 (1.1x) | 87 | 2.8 | 0.978 | 0 | 0 |
| key-ordered | 16.6 (0.6x) | 21.6 (1.1x) | 157 (1.2x) | 139 (1.1x) | 367 (1.1x) | 105 | 3.1 | 0.991 | 0 | 0 |
| knn-100% | 36.4 (1.2x) | 23.9 (1.2x) | 160 (1.2x) | 148 (1.2x) | 387 (1.1x) | 176 | 2.8 | 0.967 | 0 | 0 |
| knn-10% | 38.1 (1.3x) | 20.2 (1x) | 147 (1.1x) | 135 (1.1x) | 590 (1.7x) | 88.1 | 2.3 | 0.989 | 0 | 0 |
| knn-1% | 29.1 (1x) | 15.8 (0.8x) | 126 (0.9x) | 113 (0.9x) | 1237 (3.6x) | 422 | 4 | 0.956 | 0 | 0 |
| knn-0.1% | 35.4 (1.2x) | 19.3 (0.9x) | 144 (1.1x) | 137 (1.1x) | 1383 (4x) | 87.6 | 4 | 1 | 0 | 0 |
| knn-0.01% | 28.2 (0.9x) | 17.4 (0.8x) | 137 (1x) | 122 (1x) | 839 (2.4x) | 87.6 | 3 | 1 | 0 | 0 |
| count | 23.1 (0.8x) | 22 (1.1x) | 61.4 (0.5x) | 461 (3.6x) | 405 (1.2x) | 103 | 6.7 | 0.967 | 0 | 0 |
| facets | 40.9 (1.4x) | 24.4 (1.2x) | 68.3 (0.5x) | 991 (7.8x) | 404 (1.2x) | 91.6 | 17.3 | 0.989 | 0 | 0 |
| sorted | 46.7 (1.6x) | 23.6 (1.2x) | 66.3 (0.5x) | 432 (3.4x) | 477 (1.4x) | 176 | 7.9 | 0.989 | 0 | 0 |
| burst † | 27.5 (0.9x) | 17.6 (0.8x) | 133 (0.9x) | 122 (0.9x) | 348 (1x) | 86 | 2.7 | 1 | 0 | 0 |
| descriptions | 27.7 (0.9x) | 19.2 (0.9x) | 165 (1.2x) | 169 (1.3x) | 441 (1.3x) | 88.6 | 5.9 | 0.95 | 0 | 0 |
| vectors | 37.1 (1.2x) | 18.9 (0.9x) | 149 (1.1x) | 132 (1x) | 472 (1.4x) | 87.6 | 2.4 | 0.967 | 0 | 0 |
| deletes | 29.3 (1x) | 14.6 (0.7x) | 150 (1.1x) | 121 (1x) | 465 (1.3x) | 86 | 1.5 | 0.983 | 0 | 0 |
| re-creation | 47.6 (1.6x) | 20 (1x) | 151 (1.1x) | 146 (1.1x) | 500 (1.4x) | 89.6 | 2.7 | 0.978 | 0 | 0 |
| any-attribute | 29.1 (1x) | 18.7 (0.9x) | 359 (2.7x) | 131 (1x) | 348 (1x) | 86.5 | 2.5 | 1 | 0 | 0 |
| long-keys | 31.2 (1x) | 20.8 (1x) | 149 (1.1x) | 140 (1.1x) | 379 (1.1x) | 93.7 | 7.1 | 0.967 | 0 | 0 |
| 768-d | 29.6 (1x) | 18.3 (0.9x) | 113 (0.8x) | 107 (0.8x) | 469 (1.4x) | 86 | 1.7 | 1 | 0 | 0 |

† From a second run, with `--rows 2000000 --shapes 'facets|sorted|burst'`. In the first, another process exhausted the
machine's memory during this shape: the node stalled for 30 s, and 42,343 operations failed or were refused.

### 200,000 rows

| Shape | Write µs | Get µs | Filter µs | Keyword µs | knn µs | Write p99 ms | Search p99 ms | Recall | Failed | Wrong |
|---|---|---|---|---|---|---|---|---|---|---|
| reference | 30.8 (1x) | 20.7 (1x) | 119 (1x) | 108 (1x) | 288 (1x) | 87.6 | 2.8 | 1 | 0 | 0 |
| hot-key | 33.5 (1.1x) | 17.8 (0.9x) | 111 (0.9x) | 155 (1.4x) | 285 (1x) | 86.5 | 3.5 | 0.989 | 0 | 0 |
| key-ordered | 28.5 (0.9x) | 18.9 (0.9x) | 122 (1x) | 109 (1x) | 280 (1x) | 98.3 | 2.5 | 1 | 0 | 0 |
| knn-100% | 25.7 (0.8x) | 17.8 (0.9x) | 113 (1x) | 104 (1x) | 280 (1x) | 120 | 2 | 0.989 | 0 | 0 |
| knn-10% | 30.5 (1x) | 17.2 (0.8x) | 111 (0.9x) | 98.9 (0.9x) | 393 (1.4x) | 86 | 3.5 | 0.989 | 0 | 0 |
| knn-1% | 41.2 (1.3x) | 17.5 (0.8x) | 109 (0.9x) | 98.5 (0.9x) | 526 (1.8x) | 86 | 2.4 | 1 | 0 | 0 |
| knn-0.1% | 29.2 (0.9x) | 16.7 (0.8x) | 108 (0.9x) | 98.1 (0.9x) | 243 (0.8x) | 86 | 1.4 | 1 | 0 | 0 |
| knn-0.01% | 27.9 (0.9x) | 17.1 (0.8x) | 116 (1x) | 102 (0.9x) | 185 (0.6x) | 88.1 | 1.5 | 1 | 0 | 0 |
| count | 16.1 (0.5x) | 17.5 (0.8x) | 44.2 (0.4x) | 154 (1.4x) | 284 (1x) | 97.3 | 1.8 | 0.956 | 0 | 0 |
| facets | 26.3 (0.9x) | 21 (1x) | 49.9 (0.4x) | 308 (2.8x) | 304 (1.1x) | 86.5 | 3.1 | 0.967 | 0 | 0 |
| sorted | 25.4 (0.8x) | 19.8 (1x) | 49.5 (0.4x) | 166 (1.5x) | 287 (1x) | 88.1 | 2.5 | 0.989 | 0 | 0 |
| burst | 22.7 (0.7x) | 18 (0.9x) | 121 (1x) | 108 (1x) | 291 (1x) | 88.1 | 5.2 | 0.989 | 0 | 0 |
| descriptions | 33.5 (1.1x) | 17.8 (0.9x) | 120 (1x) | 115 (1.1x) | 290 (1x) | 95.7 | 8.1 | 0.978 | 0 | 0 |
| vectors | 43 (1.4x) | 19.4 (0.9x) | 123 (1x) | 109 (1x) | 367 (1.3x) | 91.6 | 7.1 | 0.989 | 0 | 0 |
| deletes | 30.2 (1x) | 13.3 (0.6x) | 124 (1x) | 100 (0.9x) | 377 (1.3x) | 86.5 | 3.2 | 0.978 | 0 | 0 |
| re-creation | 43.8 (1.4x) | 15.6 (0.8x) | 106 (0.9x) | 107 (1x) | 386 (1.3x) | 90.1 | 2.8 | 0.978 | 0 | 0 |
| any-attribute | 27.6 (0.9x) | 16.5 (0.8x) | 216 (1.8x) | 90.3 (0.8x) | 271 (0.9x) | 85 | 2.1 | 0.978 | 0 | 0 |
| long-keys | 24.8 (0.8x) | 15.1 (0.7x) | 95.1 (0.8x) | 84.1 (0.8x) | 259 (0.9x) | 87 | 1.4 | 0.978 | 0 | 0 |
| 768-d | 31.1 (1x) | 14 (0.7x) | 70.6 (0.6x) | 70.2 (0.6x) | 289 (1x) | 87 | 1.6 | 0.967 | 0 | 0 |

Whole-table operations on one shard of 2M rows take this much CPU time, in one run on the same machine with uncompressed
files (`cargo run --release -p freshdex-query --example query_benchmark -- --rows 2000000 --cache-dir DIR`):

| Operation | ms |
|---|---|
| Sort by a number without an index, first and middle page | 0.2 and 1.0 |
| Count with a range filter | 0.65 |
| Sort by `_id`, first page | 1.0 |
| Facets: terms and statistics | 7.3 |
| Sort by a keyword | 9.7 |
| Exact search of 128-d vectors | 102 |
