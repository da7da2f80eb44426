# Recall away from the calibrated case

## Problem

Recall@10 fell to 0.92-0.945 after each query's 2,000 nearest rows were deleted and merged away, and to 0.88 in clusters
that appeared after training. The probe limit of [vector-index.md](vector-index.md) is calibrated with queries that
resemble the rows at training time, and its guard (more than 30% of the neighbors in the later half of the probes) only
reacted once about a tenth of the neighbors were already being missed.

## Method

A throwaway program crossed 8 distributions (the reference one; 50 and 500 Gaussian clusters in 64-d; 200 in 16-d; 100 in a
noisy 12-d subspace; isotropic 8-d and 32-d; 2-d) with the three spaces and 15 situations, at 100,000 rows and 200 queries.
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

The chosen factor is 5.5 for one shard and 4.2 for eight, 7.5 at low ratios, and 15 more at high ones. Reference data in 8
shards of 500,000 rows scans 9,900 instead of 9,000 records a shard, at recall 0.984 instead of 0.982. Queries halfway between
two rows rose there from 0.951 to 0.963.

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

The lowest of 210 combinations was 0.951: isotropic 32-d data, the inner product, and 200 deleted neighbors.
