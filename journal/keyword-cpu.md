# CPU time of keyword searches and text merges

## Problem
The reference keyword query was the largest cost of the cluster, at 85-105 µs a shard. The aim was half of that. **It was missed.**

## Method
A throwaway variant of `query_benchmark`: one shard of 7.5M rows without vectors after 6.3M reference writes, six segments in huge pages,
100 writes after every 12 queries, a snapshot 20 ms old, and 1 MiB read before each query to empty the L2 cache. The machine was a shared
32-vCPU Zen 5 VM at a load average of 40-120. A dependent miss took 420 ns, an independent one 20-40, and a streamed line 7.

Binaries that shared one core repeated differences only to about 5%. Later changes were switched at random per query in pairs of runs with
opposite switches, which gave a standard error of 0.1-0.2 µs for 13 switches at once. That should have been the first step.

## Result
Mean CPU µs per query of `9180795` / this work, with 128 MiB memtables. Each pair shared one core. The newer binary also has the other
changes up to then, such as the merge policy. The last row grew the shard to 15M rows and then applied 700,000 writes.

| Rows, seed | 1 term | AND of 2 | AND of 3 | OR of 2 | OR of 3 | Reference mix | p99 |
|---|---|---|---|---|---|---|---|
| 7.5M, 21 | 50 / 40 | 118 / 94 | 92 / 78 | 135 / 104 | 184 / 160 | **98 / 80** | 732 / 536 |
| 7.5M, 22 | 38 / 29 | 91 / 72 | 77 / 62 | 106 / 82 | 153 / 132 | **78 / 62** | 630 / 416 |
| 7.5M, 23 | 39 / 29 | 94 / 73 | 76 / 60 | 111 / 80 | 154 / 125 | **79 / 61** | 636 / 415 |
| 15M, 5 | 52 / 42 | 148 / 123 | 124 / 104 | 165 / 133 | 242 / 215 | **122 / 101** | 1,088 / 799 |

In single pairs, `multi_match` and searches within a category or a seller took 14-44% less. Counts and sorts by price are unchanged
within the noise: four pairs of counts up to 10,000 took 351-450 µs before and 337-435 after, though a shorter pair took 292 and 400. One
pair of exact counts took 5% more, and one of sorts by price 10% less.

## Changes, each by itself
Mean µs of the reference mix. Rows are from different runs.

| Change | Effect | Method |
|---|---|---|
| Statistics without [dead entries](dead-text-entries.md), first version | 70.5 to 81.8 | shared core |
| Blocks selected by vector comparison, 64 per stage | 93.2 to 90.3 | shared core |
| Lists of similar length intersected in order with AVX-512 | 90.3 to 79.8 | shared core |
| No marks for the first pass's candidates; a batch per thread | 93.2 to 90.7 | shared core |
| The row filter sees the best candidates first; no second lookup for one term | 90.7 to 87.5 | shared core |
| The first threshold from impacts also in short lists, for 20 candidates instead of 29 | 87.5 to 85.8 | shared core |
| A memtable knows its removals' versions, and reads pages once | 98.4 to 93.2 | shared core |
| Prefetches issued in tight loops | 68.4 to 68.9; that of the bucket table alone -0.8 | both |
| The intersection also compares impacts, where matches are many | 68.9 to 66.8 | shared core |
| The intersection up to a length ratio of about 90 instead of 50 | -0.1 to -0.5 | switched |
| A memtable list knows its length, so an AND that is already empty skips it | -0.7 of 49 | switched |
| Memtables searched last, from frequencies, with the final threshold | -2.7 of 67 | switched |

Per input entry, in `keyword_benchmark` at 3M entries with 30% dropped, on a shared core:

| Change | Merge of runs | Merge into the base |
|---|---|---|
| `9180795` | 0.79 µs | 0.51 µs |
| Postings and positions compressed with AVX-512 | 0.65 | 0.34 |
| Ordinals decoded 16 at a time | 0.60 | 0.31 |

Appends (2.3-2.8 µs) and flushes (2.0-2.2 µs) did not change.

## What failed
- **Four intersection steps in lockstep**, to hide the latency of the search in registers: 17.1-18.1 µs of a profile against 15.5. The
  compiler first undid the interleaving, and a barrier against that gained little.
- **The last probes of a batch as a padded vector:** 74.1 against 72.4.
- **Within 0.5 µs, switched:** prefetching 2 KiB or 128 bytes of each list; probing the third term before the second; a longer prefetch
  distance; walking memtable chunks during other stages; reusing the transcoder's buffers; two samples per cache line. The guess that
  the chunk chain was the memtable's cost was wrong. Of its 7.8 µs, 4.7 were norms, conversion and search.
- **Renumbering with vector population counts** (0.36 against 0.34) and **queued prefetches in appends** (2.8 against 2.3).

## Roofline
A query of two terms streams 49,000 postings (1,950 lines), makes 670 probes (about 1,400 lines), and reads about 300 lines for lookups,
samples and verification, in some 30 dependent stages. At the rates above that is 14 + 28 + 9 + 13 = 64 µs, about what it takes. A query
that is repeated at once, with warm caches, still takes half its time, so neither memory nor instructions alone can halve it.

A factor of two needs fewer postings or fewer sources. Most of the streamed postings belong to two words of one topic, with tens of
thousands of matches. A second list of each term's best postings would answer those, but by estimate saves a tenth of the mix and adds
bytes to every merge. It was not built.

## The regression from exact statistics

After [dead entries](dead-text-entries.md) left the statistics, a keyword search on a node (2M rows, 2 shards, reference workload) took 217 µs
instead of the baseline's 191. The node's profile put the cost in the memtable, whose lists are long and cold under writes:

| Cost per query | Change |
|---|---|
| 21 µs: counting the live entries of each list | Long lists are sampled, as in segments |
| 18 µs: following the chain of chunks, one miss after another | A chunk links to up to 16 others, so the misses overlap |
| 10 µs: scoring, half of it serial misses on norms | Norms are loaded in batches. The function's samples fell from 1,251 to 240 |

Baseline and candidate ran at the same time, at a load average above 50. With the first two changes the search took 227 µs against the baseline's
234; with all three, 190 against 202 and 206 against 216.

Later builds time short reads by the wall clock, which includes preemption, so on a loaded machine their metric cannot be compared with the
baseline's: it showed 181-198 µs against 139-144. In the last of those runs, the text crate had 3,527 profile samples against 4,847.

A first threshold from the gateway's own shards was not built. By estimate it saves at most 0.15 cores at the peak.
