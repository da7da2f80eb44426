# Query plans

## Problem
Every query shape has to be correct at any snapshot, and the common ones have to cost microseconds. A second
implementation of sorting, paging or visibility per plan would multiply the ways to be wrong.

## Design
A query compiles into a *filter* and a *scorer*. One `Ranker` owns the order of hits, `search_after` and ties. A plan
only decides which matches it offers, so plans can differ in cost and not in result. `PlanHint` forces the index plans
or the general one, and the model test requires the same answer from each.

| Plan | Applies to | Gives up when |
|---|---|---|
| Composite index in order | equality on the first `index.sort.field`, sorted by the second | it has cost as much as the general plan's estimate |
| Text top-k | sorted by score, which consists of text clauses and constants | a filter's index has fewer rows, or the lists grow to half of the exhaustive cost |
| Vector index | `knn`, if cheaper than exact search at the sampled selectivity | rejected entries have cost as much as exact search |
| General | everything: the cheapest index path, or a column scan in blocks of 64 rows | never |

Estimates are wrong whenever predicates correlate, so no fast plan trusts one: each counts its work and switches once
that equals the alternative's cost. A text clause that is asked about single rows does the same, probing first and
materializing later.

Ties are ordered by shard and row id, descending after a descending field. When one text clause or the best of several
determines the score, they are ordered by entry version, because the text index can skip tied postings only in that
order. Both are equal on all replicas and in all tiers. BM25 *scores* are not: their statistics count dead entries until
a merge drops them, as in Lucene.

## Measurements
`cargo run --release -p freshdex-query --example query_benchmark -- --rows N --cache-dir DIR --scan-only`, at `0d79d6c`.
One shard of reference rows (with `title` indexed too) after N/2 reference writes: 5 sources per index at 2M rows, 2 at
200,000, and 1,250 writes after the snapshot. Thread CPU time in µs, which includes one clock system call; searches
exclude the fetch. The 32-core AMD EPYC VM had a load average of 30-40 from other work, and identical runs differed by
up to 2x. Means are the range of three runs; the other columns are from one run at 2M rows. Recall is of 30 queries.

| Shape | 200,000 rows | 2M rows | p99 | General plan | Recall |
|---|---|---|---|---|---|
| `get` | 3.4-3.5 | 3.8-4.1 | 6.1 | | |
| `fetch_20` | 27-30 | 29-33 | 71 | | |
| `filter` | 7.4-8.6 | 9.3-10.8 | 14.7 | 2,680 | |
| `filter_hot_category` | 2.3-2.4 | 5.0-5.1 | 7.1 | 1,740 | |
| `filter_count_10000` | 57-76 | 237-243 | 730 | 3,390 | |
| `filter_facets` | 150-191 | 878-1,170 | 6,160 | 4,480 | |
| `filter_category_by_date` | 133-198 | 773-1,070 | 3,360 | 4,020 | |
| `filter_brand_by_price` | 88-163 | 480-652 | 2,410 | 6,320 | |
| `filter_seller_by_price` | 5.7-7.8 | 11.3-17.3 | 26 | 2,560 | |
| `scan_price_by_date` | 270-515 | 1,960-2,670 | 3,370 | 2,720 | |
| `scan_all_by_price` | 174-269 | 884-1,580 | 2,410 | 1,600 | |
| `scan_all_by_brand` | 5,200-7,540 | 31,400-44,000 | 45,300 | 42,000 | |
| `scan_all_by_id` | 4,130-6,930 | 35,900-37,800 | 43,800 | 42,600 | |
| `scan_first_page` | 18.7-28 | 17.5-21 | 36 | 18.2 | |
| `scan_count` | 238-330 | 1,420-1,880 | 2,360 | 1,650 | |
| `scan_facets` | 1,650-2,470 | 9,760-11,400 | 14,300 | 10,700 | |
| `keyword` | 13.3-18.5 | 26-34 | 191 | 3,170 | |
| `keyword_count_10000` | 85-104 | 172-242 | 1,050 | 3,570 | |
| `keyword_count` | 101-135 | 562-776 | 12,000 | 4,020 | |
| `keyword_facets` | 205-286 | 1,280-1,690 | 14,600 | 5,100 | |
| `keyword_by_price` | 104-128 | 676-781 | 11,600 | 3,730 | |
| `keyword_by_score_and_id` | 65-88 | 80-116 | 442 | 3,180 | |
| `keyword_in_category` | 36-52 | 125-168 | 2,290 | 3,310 | |
| `keyword_in_seller` | 54-71 | 80-96 | 556 | 3,910 | |
| `multi_match` | 49-62 | 102-116 | 428 | 4,310 | |
| `multi_match_tie_breaker` | 168-217 | 469-538 | 3,930 | 3,930 | |
| `knn` | 52-67 | 109-146 | 208 | 122,000 | 0.97 |
| `knn_30%` | 72-98 | 143-171 | 271 | 60,800 | 0.97 |
| `knn_10%` | 110-146 | 205-254 | 379 | 23,000 | 0.99 |
| `knn_3%` | 244-321 | 382-492 | 718 | 9,290 | 0.98 |
| `knn_1%` | 360-546 | 898-1,110 | 1,600 | 5,520 | 0.99 |
| `knn_0.1%` | 257-372 | 2,020-2,820 | 2,970 | 2,610 | 1.00 |
| `knn_0.01%` | 246-341 | 1,710-2,330 | 2,720 | 2,520 | 1.00 |
| `knn_other_category` | 614-909 | 2,830-3,430 | 14,300 | 6,960 | 0.99 |
| `knn_seller` | 13.8-19.9 | 67-96 | 156 | 2,390 | 1.00 |
| `exact_vector` | 14,100-19,400 | 147,000-189,000 | 153,000 | 151,000 | |

"General plan" is `PlanHint::ScanOnly`: no attribute index, no top-k pruning, exact vector search.

## Changes
At 2M rows. "Paired" means that both binaries ran at the same time. The others compare the first benchmark run with the
table above, under different load and with other changes to the indexes in between, so only large factors count.

| Change | Before | After | |
|---|---|---|---|
| `knn` abandons the index after too many rejections (`knn_other_category`) | 21,500, p99 282,000 | 2,830, p99 14,300 | |
| Threshold algorithm for further sort keys (`keyword_by_score_and_id`) | 1,190 | 80 | |
| The same for sums (`multi_match_tie_breaker`) | 2,870 | 470 | |
| Rank first, then count without scores and without materializing (`keyword_count_10000`) | 552, p99 17,100 | 239, p99 1,050 | |
| The same for `keyword_count` | 1,710 | 679 | |
| Test the sort threshold before the rest of the filter (`filter_brand_by_price`) | 1,150 | 652 | |
| Remember rejected keyword ids (`scan_all_by_brand`) | 122,000 | 44,000 | |
| Binary searches of all index arrays in lockstep, instead of a 4-ary search of each (`filter`) | 14.5 and 25.7 | 11.8 and 20.2 | paired, twice |
| Cursors skip the dead entries of the last dead row (`filter_hot_category`, `--hot-key-patches 1000000`) | 1,180 and 1,350 | 46 and 45 | paired, twice |

With a million patches of one row before the snapshot and a million after it, `scan_count` took 2,200 µs, `filter` 14
and `keyword` 25: within the noise of the table, or close to it.

## What failed
- **A sampled selectivity as the only input of the `knn` plan.** A large category passes 12% of the rows and none near
  the query, so the index search walked most of the table.
- **The first hot-key test** showed no problem because the key's category was large. The cliff needs a small category,
  in which thousands of dead entries lie between two live ones.
- **A 4-ary search in each index array** left the search at 49% of `filter`, from 50%. The time is cache and TLB misses,
  and those of different arrays still did not overlap.
- **Software prefetch 12 blocks ahead of a scan** was slower in 6 of 8 paired comparisons, and was removed. A plain sum
  reads 8 MB in 0.19 ms here, against 0.9 ms for `scan_all_by_price`. The profile shows instructions, not bandwidth:
  28% in the SIMD kernel and 55% in locating each block and checking its version.
- **Scanning the sort column and probing the text index** for dense keyword matches: `keyword_by_price` went from 502,
  538 and 611 to 567, 695 and 518 in three paired runs, with p99 8-32% lower. Not kept.

## Remaining gaps (not built)
At the time of the table above. [workload-shapes.md](workload-shapes.md) continues from here.

- Column scans are about 5x from memory speed. An interface that handles 16 blocks per call should give about 2x (estimate).
- A selective numeric range has no index unless it is on the first `index.sort.field`, so `knn_0.01%` costs one scan.
- Exact counts, facets and field sorts visit every match of a common term: p99 12-15 ms at 2M rows, and linear in rows.
- Sorting a whole table by a keyword or `_id` costs about 20 ns a row, because keyword ids have no order.
- `exact_vector` gathers by row id: 83 ns a row, against 25 ns for reading 512 bytes at the measured 20 GB/s.
- `terms` counts are exact, so with several shards each sends all of its distinct values, up to 1,048,576.

## Attribute queries at 2M rows in a node
Seven attribute features cost more than half of OpenSearch's CPU time. The suspects were restarts after the time slice,
random directory reads and counting. The profiles showed no sign of restarts. They showed per-row instructions, whole
column scans, and for the prefix 43% in index searches, each done twice, and 19% in the dictionary scan.

CPU time per query in µs with the requests and the write load of `compare_queries.py`, on a VM that other work loaded.
Identical runs differed by up to 1.3x. The first and last columns are the ranges of three local alternating runs, of
`982efbb` and `0670450`, between which HTTP also became cheaper. The steps are single runs.

| Feature | Before | Step 1 | Step 2 | Step 3 | After |
|---|---|---|---|---|---|
| `prefix` of a keyword | 1,827-2,218 | 639 | 489 | | 486-519 |
| `must_not` | 676-906 | 525 | 267 | | 253-319 |
| brand, by date | 734-922 | 719 | 351 | | 396-496 |
| all rows, by price | 1,098-1,221 | 330 | 250 | | 323-350 |
| `terms` aggregation of a category | 1,753-1,967 | 1,540 | 847 | 878 | 740-793 |
| `range` aggregation of a category | 1,678-1,819 | 1,598 | 1,193 | 908 | 736-738 |
| `histogram` of a category | 1,750-1,852 | 1,706 | 1,375 | 892 | 777-848 |
| `stats` of a category | 1,570-1,646 | 1,765 | 1,031 | 782 | 659-735 |
| `terms` aggregation of all rows | 6,571, once | 19,153 | 6,896 | 4,524 | |
| all rows, by `_id` | 72,600-75,700 | 3,481 | | | 839-958 |

1. Index searches run once, in lockstep across values, and the dictionary's signatures are scanned by the column kernel
   (the prefix). [Block bounds](attribute-indexes.md#block-bounds) (the sorts of all rows). The key range decides a keyword
   conjunct, and cells and stamps are gathered in batches (the others).
2. A prefetch pass before each gather, and a shorter way to locate a word of an `AtomicArray`.
3. Dense match sets copy their cells span by span with AVX-512 compression, and aggregations work on flat batches in
   vectorized loops.

With 2M random 32-byte keys, in single runs, the first page by `_id` went from 75 ms to 1.5 ms. A later page has no block to
skip. It took 91 ms at first, 62 ms with word-wise comparisons in place of `memcmp`, and 19 ms once each block's addresses were
read as a slice, without a list of row ids.

### What failed
- **Gathers without prefetches** (step 1). The guess was that a loop without branches overlaps its own misses. It made
  the aggregation of all rows three times slower and gained almost nothing elsewhere. Locating a word in the segmented
  array took about 28 instructions, so few loads were in flight. In a micro-benchmark over 16 MB, a random load cost 8.7 ns
  from a segmented array, 5.3 ns from a flat one and 3.3 ns from a flat one after a prefetch pass. Finding the segment with
  `lzcnt` did not help (9.7 ns), and through a conversion to `f64` it was worse (15 ns).
- **Fence keys**; see [attribute-indexes.md](attribute-indexes.md#fence-keys-not-kept).

### The reference filter search
Two shards of 1M rows without vectors, 40,000 writes/s, 3,000 filter searches/s. Three local alternating runs gave 115, 125
and 112 µs before and 94, 110 and 100 µs after, with 20 hits fetched. Gets went from 10-12 to 11-13 µs. The changes were not
timed separately; the figures are from one profile on each side.

| Change | Before, µs | After, µs |
|---|---|---|
| A fetch runs in stages and locates each payload once | 47 in the shard's readers | 34 |
| The ordered scan trusts its keys for the category and the price, and prefetches the stock with the stamp | 12, and part of 7 in an unnamed `Vec::extend` | 11 |
| One allocation for all sources; shorter later windows of the scan | Not profiled | |

The roofline of 17-20 µs is still five times away. Two thirds of the fetch's samples and three quarters of the scan's are on
prefetch instructions, at about 50 ns each. That points to address translation in this VM, which exposes no counters to
confirm it. A hit lies on about 20 pages, one per column and payload step, so only a layout that keeps a row's cells
together would remove the cost. It would make every scan read whole rows.

### Remaining gaps
- An aggregation of a large category reads two whole columns. The index on category and price holds the prices, but its
  entries need a random liveness check each.
- A later page of a sort by `_id` reads every key if keys are unrelated to the order of insertion.
- An aggregation always moves to the query pool. Thread switches are 12% of its profile.
