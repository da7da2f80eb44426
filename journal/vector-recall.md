# Recall away from the calibrated case

## Problem

Recall@10 fell to 0.92-0.945 after each query's 2,000 nearest rows were deleted and merged away, and to 0.88 in clusters
that appeared after training. The probe limit of [vector-index.md](vector-index.md) is calibrated with queries that
resemble the rows at training time, and its guard (more than 30% of the neighbors in the later half of the probes) only
reacted once about a tenth of the neighbors were already being missed.

## Method

A throwaway program crossed 15 distributions (the reference one, Gaussian clusters of several widths in 2 to 384 dimensions,
and isotropic noise) with the three spaces and 18 situations, at 60,000 or 100,000 rows and 200 queries.
It counted probes, scanned records and reranked rows. Recall has a sampling error of about 0.005.
`crates/freshdex-vector/tests/index/drift.rs` keeps three of the situations.

## Options

`M` is the mean probe rank at which the 10 best entries were first found. Cells show recall and mean probes, with `l2`.

| Rule | Reference | Reference, 2,000 nearest deleted | 500 clusters, 3% of the rows moved to 100 new ones |
|---|---|---|---|
| Late share above 30% (before) | 0.979, 58 | 0.861, 229 | 0.867, 30 |
| Probe at least `5 M` | 0.981, 62 | 0.952, 449 | 0.931, 53 |
| `7 M` | 0.986, 77 | 0.987, 729 | 0.954, 81 |
| 9 times the squared mean of the ranks' roots | 0.987, 78 | 0.983, 730 | 0.957, 86 |
| `7 M`, and an error margin of 2.5 instead of 1.8 | 0.987, 77 | 0.989, 693 | 0.954, 81 |
| `5 M`, rising to `7 M` or `20 M` with the centroid ratio | 0.982, 63 | 0.987, 728 | 0.994, 283 |

- I expected coarse codes to lose the neighbors in new clusters, since their residuals are long. A wider margin changed
  nothing: the rows of such a cluster are spread over many cells at almost the same distance, and those were not probed.
- Retraining cannot be the fix. It does not help with deleted neighborhoods, and fresh rows have to be found at once.
- One constant factor costs typical queries a third more. The *centroid ratio*, the squared distance of the nearest centroid
  over that of the last neighbor, separates the cases: 0.91 for typical queries, 0.45 with the nearest rows deleted, and
  2.6 to over 9 in new clusters. It grows with the cell size per neighbor to the power of about 0.125, so it is normalized by that.
- Lowering the calibrated limit by 25% in exchange saved a tenth of the probes, but isotropic 32-d data in 8 shards with 200
  deleted neighbors fell from 0.965 to 0.950. Taking `M` only from the entries that can reach the final result gave 0.957.
- With `k` = 1, the rank of a single entry gave 0.918 with 200 deleted neighbors, so `M` covers the 10 best scored entries.

## A second look

That rule passed 210 combinations, and I took it as done. Distributions that I had not tuned to then failed: sparse new clusters
that overlap the old ones have a centroid ratio of only 0.95 to 1.4. What gives them away is the *residual ratio*: the query is
1.5 to 2.8 times as far (squared) from its nearest centroid as a row was at training time, against about 0.9 for typical queries.

| 60,000 rows, 3% in 100 new clusters; recall, probes | Centroid ratio from 1.5 | From 1.1 | Also the residual ratio |
|---|---|---|---|
| 64-d, 100 clusters of deviation 0.8 | 0.892, 128 | 0.934, 265 | 0.996, 687 |
| 64-d, 200 clusters of deviation 1.1 | 0.910, 170 | 0.910, 173 | 0.973, 548 |
| 384-d with a noisy 48-d subspace | 0.943, 84 | 0.959, 138 | 0.993, 378 |

The ratio also varies by chance, more so in few dimensions, and every false alarm triples a query's probes.

| Probes of typical queries, a shard of 7.5M reference rows among eight | |
|---|---|
| Without the residual ratio | 79 |
| A fixed range of 1.2 to 1.6 | 105 |
| As a z-score for the dimension | 84 |
| The same only beyond 1.2 times the calibrated gap. Rejected: 0.945 in four shards of the first distribution | 81 |
| The z-score, and the calibration extrapolated with an exponent of up to 0.2 instead of 0.17 | 78 |
| Also less weight below 40 dimensions, and a base factor of 3.6 instead of 4.2 (**chosen**) | 69 |

A filter makes the neighbors distant too, which the calibration already covers. Counting only matching entries in the cell size
took a 1% filter from 492 to 322 probes in four shards of 75,000 rows, at recall 0.999.

The final factor is 5.5 for one shard and 3.6 for eight, 7.5 with distant neighbors, and up to 15 more with distant centroids.
With a new seed, all 432 combinations of six distributions, three spaces, twelve situations and one or three shards reached 0.96.
The weakest cases seen are near that: 0.953 with 200 deleted neighbors in the second distribution (another seed), and 0.961 for
queries halfway between two of 2M reference rows.

| Two nodes over HTTP; recall with 1 and 3 shards | Before | After |
|---|---|---|
| 100,000 32-d vectors, the 2,000 nearest of 30 queries deleted, `_forcemerge` | 0.910, 0.860 | 0.980, 0.983 |
| 60,000 64-d vectors rewritten, 3% into 20 new clusters; 100 queries there | 0.805, 0.894 | 0.995, 0.999 |

## The inner product

The search for relatives found a worse case. Cells are ordered with the norms that they had at training time, so a row
whose norm grew later is the best match of queries that never reach its cell. No rule on ranks sees that.

| 200 clusters in 16-d; recall, probes | Before | Rank rule | Also outlier cells |
|---|---|---|---|
| Unchanged | 1.000, 19 | 1.000, 68 | 1.000, 74 |
| 3% of the rows in 100 new clusters | 0.812, 32 | 0.896, 150 | 0.993, 219 |
| 0.3% of the rows with 3x the norm | 0.382, 25 | 0.952, 807 | 1.000, 864 |
| 3% in 5 clusters with 4x the norm, typical queries | 0.560, 22 | 0.785, 469 | 0.995, 521 |

The last column has another seed. Each source lists the cells that hold a residual above 1.5 times the typical length. The list
is computed from the stored scales when a segment opens, so the format is unchanged. A search finally probes those whose
excess length could beat its last neighbor.

- Comparing with the last probed cell instead of the last neighbor took 760 probes instead of 36 on unchanged clusters,
  because a vector's second record often lies in another cluster.
- Raising every cell's norm to the median fixed new clusters (0.966), but not grown norms (0.766).
- The cost on unchanged reference data with the inner product is 94 probes instead of 69, at recall 0.991 instead of 0.979.

## Recall by stage on real embeddings, before release 0.3.0

```sh
freshdex dev &
python examples/debian_catalog/recall.py --seed 2 --url http://127.0.0.1:9200 http://127.0.0.1:9201 http://127.0.0.1:9202
```

The rows are Debian's 63,642 packages, embedded in 384 dimensions by `all-MiniLM-L6-v2`; see the
[example](../examples/debian_catalog/README.md) for its set-up. They are loaded section by section into an empty index on
three nodes, so early rows are unlike later ones. They are then rewritten in that order with a random rotation, as after
a change of the embedding model.

Each figure is recall@10 of 200 queries, sent directly after the stage's last write, against an exact search in NumPy. A
hit that ties with the tenth neighbor counts as found. A query is a package's description or one to three of its words.

| Stage | Descriptions | 1-3 words | 1-3 words, section = python |
|---|---|---|---|
| 100 rows | 1.000 | 1.000 | - |
| 300 rows | 1.000 | 1.000 | - |
| 900 rows | 0.999 | 1.000 | - |
| 2700 rows | 0.999 | 0.999 | - |
| 8100 rows | 1.000 | 0.998 | - |
| 24300 rows | 1.000 | 1.000 | - |
| 63642 rows | 0.992 | 0.992 | 1.000 |
| 5% rotated, rotated queries | 0.999 | 0.999 | 1.000 |
| 5% rotated, original queries | 0.991 | 0.992 | 1.000 |
| 15% rotated, rotated queries | 0.999 | 1.000 | 1.000 |
| 15% rotated, original queries | 0.992 | 0.993 | 1.000 |
| 30% rotated, rotated queries | 1.000 | 1.000 | 1.000 |
| 30% rotated, original queries | 0.994 | 0.996 | 1.000 |
| 60% rotated, rotated queries | 0.997 | 0.994 | 1.000 |
| 60% rotated, original queries | 0.998 | 0.995 | 1.000 |
| 100% rotated, rotated queries | 0.996 | 0.994 | 1.000 |
