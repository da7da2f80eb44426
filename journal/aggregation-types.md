# More aggregation types, exact on any shards

## Problem

Shop software sends `global`, `top_hits`, `composite`, `nested`, orders by a metric and pipelines, all of which were refused. They had to be
exact across shards, leave the tuned facet loops alone, and keep the messages of cluster version 3 readable.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| New parameters | New variants of `AggregationKind` | New fields, which change the encoding of version 3 |
| Pipelines, `keyed`, a histogram's `order` | A tree of formats in the API, without field ids; it runs after the merge | In the merge: one node can merge all shards, and would need every option |
| `terms` by a metric | Each shard returns all terms; the merge decodes only the children in the order | A `shard_size`: an average on one shard bounds nothing |
| `min_doc_count: 0` | One hidden `global` > `terms` per shard, cut to the first `size` keys | Empty terms in each parent bucket, as before: a shard without that bucket cannot list them |
| `top_hits` | Shards return rows, and the gateway fetches the final ones | Sources in the partial results, which have thousands of buckets that are cut off |
| `composite` | A descent that counts one source and expands its first values; keys are text that sorts, so they merge as terms | A heap of tuples over all rows |
| `percentiles` | At most 4,096 bins of doubles that agree in their high bits. The result depends only on the values | t-digest, whose result depends on the order and the shards |
| Children, points, scripts | A column that computes a batch of values; below `nested`, a set holds numbers of children | Materializing all values first, 12 bytes each. Written, and replaced before it ran |
| `geo_distance` | Edges become separations by bisection, so a row needs no inverse sine | Meters per row |

## Measurements

`scripts/compare-queries.sh --rows 2000000`, one shard, merged, three rounds of 20 requests, two cores per system. The machine had a load of
100-190 on 32 cores, and repeated runs differed by up to 1.5 times. A get costs about 0.5-1 ms there. All answers agree, except the
estimates of `percentiles`. The figures are in [query-performance.md](../docs/query-performance.md).

CPU milliseconds per request, before and after each change. The rows are single runs, so a gain below 1.3 times is uncertain.

| Change | Search | Before | After |
|---|---|---|---|
| One pass for the metrics of all buckets, in place of grouped rows | `terms` by `avg`, all rows | 47.6 | 43.6, 33.7 |
| A script's numbers as one column, and batches of 1,024 | `sum` of a script | 6.4, 7.5 | 3.9 |
| Those batches, values kept for the second pass, and no branch per child | `nested`, `filter`, `terms`, `reverse_nested` | 34.1, 39.9 | 27.1 |
| Those batches alone | `nested` with `terms` | 12.6, 15.7 | 12.8 |

The roofline of `nested` with `terms` is memory: a row costs five cache misses (count, owners, cell, list address, list), and they are 55% of the
samples. Reading these columns by spans, or the packed values of zones, should halve it. `terms` of a script pays for a `Value` and a hash
per row. Both still miss the target of half of OpenSearch's CPU, as does the last `nested` search, narrowly.

## Wrong guesses

- I expected the order by a metric to be the worst gap, and wrote the single pass before measuring. It was already at 0.13 of OpenSearch.
- I took `bucket_sort` to drop a bucket with any missing sort value. OpenSearch drops it only if all are missing, and compares keys as UTF-16.
- A t-digest `compression` of 10,000 makes OpenSearch exact in the differential test, but below two levels of buckets it exhausted a heap of 768 MB.
