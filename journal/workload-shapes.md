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
