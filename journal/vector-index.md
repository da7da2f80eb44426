# Vector index

## Problem

A `knn` query must reach recall@10 of 0.95 without tuning, on any data, filter and table size, across base files, runs
and a memtable. A fresh vector must be searchable after a few microseconds of work on the shard's writer thread.

The starting point was an inverted file (IVF) with two-level centroids, 1-bit RaBitQ codes and exact reranking, because
an append to a graph index had cost 432 µs in a prototype. The open questions were when to stop probing, and how few
bytes a query can read.

## Method

`cargo run --release -p freshdex-vector --example benchmark -- <options>` builds five segments (70%, 22%, 4%, 2%, 1.2%)
and a memtable per shard, with 10% dead entries. The filter reads two columns at random rows, and the files have 4 KiB
pages. Queries are not in the table. "Reference" is the workload's distribution: 128-d, 2,000 overlapping clusters in
a 24-d subspace. "Real" is 63,000 384-d embeddings of Debian package descriptions.

Times are thread CPU time on a shared 32-vCPU Zen 5 VM at a load average of 12 to 56. **Identical runs differed by up
to 2x**, so decisions rest on the counts of probes, scanned records and reranked rows, which are deterministic. Recall
has a sampling error of about 0.004. Commits `3f07ba0` to `05e91cf` have the `T_*` hooks behind the sweeps.

## Result

The filter accepts 90% of the live rows. "Cold" is after reading 64 MiB of other memory. One run each, seed 11.

| Data | Recall@10 | Mean µs | Cold µs | Recall and µs at a 10% filter | At a 1% filter | Append µs | Training s per shard |
|---|---|---|---|---|---|---|---|
| Reference, 50,000 | 0.979 | 40 | 146 | 0.977, 104 | 0.972, 535 | 4.2 | 0.3 |
| Reference, 500,000 | 0.976 | 105 | 222 | 0.973, 220 | 0.965, 756 | 4.6 | 1.5 |
| Reference, 2M | 0.980 | 193 | 287 | 0.977, 359 | 0.969, 1,414 | 4.8 | 3.2 |
| Reference, 2M in 4 shards (sum) | 0.980 | 449 | 623 | 0.977, 874 | 0.981, 3,250 | 4.3 | 1.4 |
| Reference, 7.5M | 0.976 | 337 | 466 | 0.976, 648 | 0.977, 2,202 | 5.6 | 7.7 |
| Real, cosine | 0.985 | 111 | 261 | 0.996, 436 | 0.999, 1,774 | 10.4 | 1.7 |
| 768-d, 24-d subspace, 200,000 (seed 1) | 0.978 | 216 | 284 | 0.976, 331 | 0.975, 918 | 7.3 | 1.8 |

Other seeds gave 382 and 549 µs for 2M rows in 4 shards, and 294 µs for 7.5M rows. The goal of 250 µs at 7.5M rows is
missed on this loaded machine; an idle one was not available.

| Other cases | Recall | Mean µs |
|---|---|---|
| Untrained, 4,000 rows | 0.996 | 28 |
| 7.5M rows, trained at a third of that | 0.973 | 241 |
| 500,000 rows, trained at 10,000 | 0.987 | 222 |
| 200,000 rows; the last 10% / 50% and the queries are in another subspace; not retrained | 0.997 / 0.997 | 640 / 1,070 |
| 500,000 rows, k = 1 / k = 100 | 0.974 / 0.981 | 60 / 395 |
| Real: 3,000 (untrained) / 5,000 / 15,000 rows | 0.996 / 0.998 / 0.993 | 40 / 93 / 120 |
| Inner product, log-normal norms (sigma 0.5), 200,000 | 0.981 | 115 |
| 768-d without a small subspace, 200,000 (append 26 µs, training 6.3 s) | 0.998 | 954 |
| Nearly isotropic 128-d noise, 100,000 (3,489 rows reranked) | 0.998 | 3,414 |

**Roofline.** A loop that only reads random 3 KiB ranges with prefetching reached 5.5 to 11 GB/s on this loaded machine
(10 to 16 GB/s with huge pages). The scan ran at about 7 GB/s, with two thirds of its samples on prefetch instructions.
A query at 7.5M rows reads about 1 MB of records, so further gains need fewer bytes or huge pages, not fewer instructions.

## When to stop probing

**Failed: stop when late probes stop contributing.** The first rule needed no training: stop when at most a share `s`
of the 48 nearest scanned entries came from the later half of the probes. I expected it to adapt to hard queries. It
was worse than a fixed probe count, and one `s` did not suit both data sets, because real data has a much longer tail.

| Rule | Reference 500,000: probes, recall | Real: probes, recall |
|---|---|---|
| Late share 0.10 | 225, 0.972 | 89, 0.927 |
| Late share 0.16 | 115, 0.916 | 39, 0.886 |
| Fixed | 115, 0.935 | 72, 0.934 |

**Distance rules.** I then recorded each query's cell distances `D`, their rank `R` and the k-th neighbor distance `t`,
and computed the mean probes that each rule needs for recall 0.97 at its best threshold (one record per vector).

| Stop when this exceeds a threshold | Reference | Real | |
|---|---|---|---|
| `R` | 185 | 152 | |
| `D / D[1]` (SPANN's rule) | 292 | 227 | |
| `D / t` | 154 | 202 | p99 of 1,136 probes on real data |
| `R^0.25 * D / t` | 157 | 110 | Rejected by argument: drift raises `D` but not `t`, which would stop early |
| `R^0.5 * (D - D[8]) / t` | 158 | 110 | **Chosen** |

The best threshold differs by data set, so training calibrates it: it finds the exact neighbors of 512 held-out vectors
in a sample, for k = 8 and 64, and fits a power law in `k / accepted rows`. That law carries the calibration to other
`k`, to filters (through the acceptance rate seen so far), to dead entries and to growth. Three corrections followed:

- Calibrating on the k-means training points gave recall 0.942 for the inner product, since cells fit their own points.
  Separate points gave 0.979.
- The late-share rule remains as a guard on the k neighbors. By itself it raised recall from 0.926 to 0.983 for 3-d data
  with a 0.3% filter, and it adds 1% of probes on reference data.
- With separated clusters and a filter that rejects the query's cluster, recall was 0.89, and real data with a 1% filter
  had 0.948. Now cells about as near as the k-th neighbor are always probed, which fixed both (0.999 on the latter)
  and made that query about 1.6x slower. I first put this into the calibrated gap, as `D - max(D[8], t)`. That
  flattened the fitted power law, and 7.5M rows overshot to recall 0.985 at 370 to 404 µs.

The calibration aims at 0.972 and delivers 0.973 to 0.980 on reference data, and 0.965 or more with a 1% filter.
A threshold 15% lower scans 14% fewer records and loses 0.008
of recall; the margin stays, because the service level holds per 30 s window.

## Each change by itself

Reference data, 500,000 rows per shard, unless stated.

| Change | Without | With | Cost |
|---|---|---|---|
| Noise shaping: flip code bits to move the error out of the data's subspace | 113 rows reranked | 28 | Append 1.5 to 3.0 µs when measured; only for codes of up to 256 bits |
| Centroids in the principal subspace, if there is one | 128 bytes per centroid, append 2.3 µs, training 2.2 s | 24 bytes, 1.5 µs, 1.5 s | None in probes (176 and 178) |
| A second record per vector, in a cell with an orthogonal residual (SOAR), at recall 0.97 | 104 probes, 20,500 records | 66 probes, 12,900 records, with twice the cells; 43 and 16,100 with the same cells | 36 to 68 bytes per entry, twice the encoding |
| The same on real data | 89 probes, 11,100 records | 51 probes, 6,900 records | 68 to 132 bytes |
| Orthogonality weight 1.5 instead of the second-nearest cell | 20,000 records | 16,100 | A second pass over the centroids |
| Blocks of 16 records instead of single records in dense segments | 224 µs | 138 µs | 2 layouts; sparse runs keep single records |
| Effort for twice a shard's expected share of the result (4 shards) | 107 reranked, 250 probes, recall 0.980 | 69, 237, 0.978 | |
| 24 instead of 12 centroids compared per probe (7.5M rows) | recall 0.962 at 116 probes | 0.978 at 122 | Now 32 in a subspace, otherwise 16 |
| Twice the groups, and 8 instead of 4 searched per append | 14,100 records at 0.976 | 13,100 at 0.974 | Near the noise; 6 are searched now |
| Explicit SIMD through one register trait instead of auto-vectorization | Append 11 µs | 4.2 µs | The compiler had emitted gathers and scalar mask code |
| Scale and offset in one word | 24-byte records, 131 to 186 µs (2M rows) | 20 bytes, 122 to 214 µs | **No time gain was measurable.** Kept for 60 instead of 68 bytes per entry |

Without measurable effect: 0 to 6 refinement iterations of k-means, 16 to 52 sample points per cell, error margins of 1.4
to 2.2 standard deviations (on recall), sorting a round's cells by address, and prefetch distances from 4 to 16 KiB.
I expected smaller cells to pay, but two or three times as many saved under 5% of the records and took 60% to 90% more probes.

The scan looks up `f32` tables with `vpermps`, so the query is not quantized. Popcount and byte-shuffle kernels have
fewer instructions, but were not built, since the scan waits for memory. Kernels use no fused multiply-add and a fixed
order of additions; tests assert that AVX-512, AVX2 and portable code return the same bits. Only AVX-512 was timed.

## Selective filters

At a 1% filter the scan was only 15% of the profile. The rest handled rejected entries: sorting their keys (11%), removing
second records with a growing hash set (10%), a binary search for each key's origin, and reading liveness beside the filter's
cell. Commit `b003403` takes a band of keys in storage order, with a threshold from a sample, tests the attributes of 256
entries at a time before their liveness, and sorts only the accepted ones. The first rounds probe `sqrt(1 / selectivity)`
times as many cells, so that fewer entries are tested against a loose limit.

`query_benchmark --rows 1000000`, mean µs of three local alternating runs on a busy machine. The new binary also has the
faster column scan, which alone explains the rows from 0.1% down, where the search is exact.

| Filter | Before | After | Recall@10 of 60 queries, before and after |
|---|---|---|---|
| 90% | 85, 79, 89 | 93, 95, 95 | 0.97, 0.97 |
| 30% | 131, 109, 124 | 108, 100, 127 | 0.97, 0.97 |
| 10% | 223, 165, 199 | 172, 144, 186 | 0.96, 0.97 |
| 3% | 435, 320, 383 | 330, 240, 305 | 0.97, 0.98 |
| 1% | 943, 661, 830 | 557, 441, 558 | 0.97, 0.98 |
| 0.1% | 817, 621, 796 | 524, 361, 545 | 1, 1 |
| 0.01% | 637, 529, 607 | 396, 286, 422 | 1, 1 |
| Another row's category | 2,433, 2,437, 2,711 | 1,938, 1,565, 1,755 | 0.98, 0.96 |

The 90% row is worse in these runs. Two longer pairs gave 111 and 121 before, 130 and 106 after, with the same profile.
With five binaries running side by side twice, the 1% filter took 681 and 722 µs before, 681 and 575 with bands alone, and 410
and 423 with the larger rounds too. Exponents of 0.35 and 0.7 instead of 0.5 were slower, but the cores differed by as much as 30%.

**In a node**, the reference query costs 4-5 times as much as one shard's search in the benchmark, which has warm caches. Of 447 µs
in one profile, the scan took 85, gathering from runs and memtables 46, choosing cells 55, key selection 25 and reranking about 55.
Over half of `take_cells` was a dependent miss on each centroid group's header, so the headers are now prefetched together.
In a second profile, choosing cells without the distance kernels took 12 µs instead of 35, while the scan took the same time.
The query's total did not change measurably: 344 and 346 µs in the two runs of `measure-shapes.sh`. What remains waits for memory.

The late-share guard was later replaced; see [vector-recall.md](vector-recall.md).

## A full-size shard

One shard of 7.5M rows in six segments and a memtable, with the effort of one shard among eight, and 2,000 queries. Variants ran
at once on one core, so that they saw the same noise. "Hot" repeats each query 100 times; "cold" reads 4 MiB before each.

| Change | Hot µs | Cold µs |
|---|---|---|
| None | 103 | 293 |
| Byte tables: `vpermb` and `vpdpbusd` look up 64 entries at once. Other processors use the same integers as `f32` | 81 | 284 |
| Also a threshold from folded minimums instead of counting passes over all keys | 73 | 281 |

So a cold query still waits for its 700 KB of records and about 1.3 µs per probe. With the new probe rule, two such runs against
the previous release gave 178 and 182 µs instead of 191 and 192, at recall 0.970 instead of 0.976, and as one shard among four
194 and 212 instead of 208 and 227, at 0.973 instead of 0.977. Shards of 50,000 and 500,000 rows did not change beyond the noise.

These were not kept:

| Option | Result |
|---|---|
| 0.54, 1 and 2 times the cells | 62, 79 and 114 probes for 50,000, 35,600 and 28,300 records: 237, 234 and 232 µs |
| 64 instead of 28 training points per cell | 5% fewer records, for more than twice the training time |
| 16 instead of 6 groups searched per append | 4% fewer records, and slower appends |
| 16 or 64 centroids compared per probe | Recall 0.968 and 0.977 instead of 0.976 |
| Later rounds of 32 or 48 cells instead of 16, for fewer dependent misses | The same probes, and 191-260 and 198-260 µs instead of 194-244 |
| Prefetching to the L2 cache, without caching, or 3 to 24 KiB ahead | Within the noise; 380 µs instead of 221 without any |
| Clustering each cell's records into blocks, and skipping distant blocks (only the bound was measured) | With exact block centroids, 30% of the blocks hold 99% of the neighbors found. Regaining that 1% takes a fifth more probes, which leaves an estimated 15%, less the clustering in each merge |

Writing the index is not worth optimizing: a flush takes 680 ns per entry and a merge 70-110 ns, so flushes need 0.01 cores at the peak.

## Retraining

A quantizer is trained at 4,096 rows, and again after growth by 3x or shrinkage by 8x. So a bulk load trains seven times
up to 7.5M rows and re-encodes at most 1.5 times the final row count (computed, not measured). Drift triggers it once a
fifth of the rows are newer than the quantizer, and either their residuals are 15% longer or two records are twice as
likely to share a cell. From a twentieth of the rows on, proportionally longer residuals suffice, because vectors of
another model make their queries 4 to 14 times as expensive. That share bounds the re-encoding per write and excludes a retraining loop.

## Attempts at a cheaper search

None made the reference query measurably cheaper. 2M rows, both versions at once on one core, in µs, with the same recall of 0.98:

| Rows that pass the filter | Before | Keeping only the blocks of estimates that can compete |
|---|---|---|
| 90% | 274, 229 | 284, 216 |
| 10% | 860, 495 | 824, 517 |
| 1% | 2,134, 2,706 | 2,120, 2,669 |

- The scan is bound by memory bandwidth: 8.2 to 8.4 ns per cache line with any prefetching of lines or pages.
- Routing once per query needs one quantizer for all shards, and each shard trains its own.
- Fewer probes would spend the margin of recall, so they are unchanged, also for filters and inner products.

Over HTTP on 1M rows, a search within one seller takes 144 to 214 µs, and an unfiltered one 339 to 463. While all vectors are being replaced,
a search takes 605 µs instead of 421, with a recall of 0.984 (the baseline: 631 and 402).

## Known weaknesses

- Drift that affects under a twentieth of the rows is never retrained. Its queries keep their recall and took 640 µs at 200,000 rows.
- Many identical vectors near a query are all reranked (not measured).
- On isotropic data, 1-bit codes are too coarse, and reranking dominates. A second level of codes was not built.
- Shards on one node do not share their k-th distance, so four shards cost about twice as much as one shard of the same total size.
- Recall was measured with queries from the distribution of the rows, not with short text queries against documents.
