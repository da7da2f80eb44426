# The local peak, stage by stage

## Problem
The local peak took 15.5-17.1 cores against 20-21 for 0.2.0, where the target is two thirds, and its write p99 was 100-101 ms against a limit of 100.
**The CPU target is still missed.** [earlier-measurements](earlier-measurements.md#the-local-peak-of-030-against-020) has the final comparison.

## Method
- **Traced:** one run of the local peak on a quiet 32-core EPYC without AVX-512, with temporary trace points and `perf` at 49 Hz. It had the first four changes below.
- **Paired:** a busy Zen 5 machine, whose speed drifted by 50% between runs. One cluster of two nodes, with one shard of 1.5M rows each, ran both versions at once,
  at 80,000 writes/s + 3,500 searches/s. The versions then changed places, for four runs of 28 s in all. Equal versions differ by up to 3% that way. These builds had no LTO.

## The write p99
A model with 20-80 ms per PUT, repeated segments, four shards and no CPU time has a p99 of 86.6 ms. An apply of 5.5 µs per write, with the former progress reports, raises it to 88.8.

| Traced stage, until the last shard has passed it | Mean, ms | Mean around the p99 | p99 up to the stage's end |
|---|---|---|---|
| Parsing; the gateway's queue; prepare | 0.2; 0.2; 0.8 | 0.2; 0.6; 3.1 | 7.8 |
| The WAL interval and the PUTs | 68.7 | 75.5 | 90.2 |
| Votes and the watermark | 1.2 | 4.8 | 92.6 |
| **Apply** | 7.0 | **17.6** | **104.9** |
| Progress report; publication; HTTP thread | 1.4; 1.0; 0.2 | 2.9; 2.6; 0.6 | 109.5 |

The first 34 seconds had p99s of 93-101 ms, most of them 94-95. The next 15 had up to 145, and the search p99 rose from 12 to 53 ms. So the limit was missed in one episode, not by queueing.
In all, 2,037 batches took over 2 ms to apply, where the median is 0.1. On the busy machine, half of the CPU time of such batches, and 85% of that of long control iterations, was the
kernel zeroing pages. A huge page took about 5 ms, so the hypervisor probably faults too.

The episode began at roughly 120 s of uptime, when the allocator checks whether to purge, so that is the probable cause. The run did not record the purges. Three things made a busy node purge memory that it then took back:

| Cause | Now |
|---|---|
| The heap's size included the copies of files, whose growth triggered a purge | They are subtracted |
| Any growth counted, also of allocated memory. Such a purge returned under a quarter of the heap | Only unused memory counts, and the purge every 15 minutes is limited to nodes that page |
| After a bulk load, a purge returned 1.7 GB, of which 0.4 GB were faulted in again within 20 s. That window's p99 was 113 ms, and the next ones' 100 and 99 | Unchanged. Keeping unused memory up to an eighth of the spare memory (`c73663fe`) showed no gain for 0.8 GiB more, and is reverted |

A node therefore still has that episode once after a bulk load. Avoiding it would need a purge that spares recently used pages, which mimalloc does not have.

## Each change alone
| Change | Gain | Method |
|---|---|---|
| **Files are mapped at multiples of 2 MiB.** A copy is moved to its file's address. Linux aligns that on ext4 and XFS, but not on tmpfs, where it split every huge page | Huge pages: 19% to 97% of the anonymous memory. `knn` -6.5%, fetch -7.5%, filter -4%. None where Linux aligns | Paired |
| **Live counts for lists from 512-2,048 postings**, by the segment's size, instead of 4,096 | Keyword -21%, of which the mapping is probably 5. Counting fell from 2.8% to 0.8% of a node's CPU time, and building the forward index takes 0.4% | Paired; profiles |
| **An apply job reports after 48, 96, 192, ... operations**, not after 128 and then every 512 | At most 1.3 ms of the p99, by the model. The stage's mean fell from 1.0-1.4 to 0.95-1.2 ms, which is within the noise | Model; alternating runs |
| **Acknowledgements precede the queries of an HTTP pass**, within their time slice | That stage: mean 0.8-1.1 to 0.4-0.6 ms, and 1.9-3.4 to 1.4-1.6 around the p99 | Alternating runs |
| **The AVX2 scan of vector codes shuffles bytes.** It had looked up floats, with two cross-lane permutes per nibble | 33 to 12 ns per 16 codes in the cache. The AVX2 kernels were 7.4% of the traced run | Microbenchmark on Zen 5 |
| **The purge rules above**, with the reverted one | Not measured: other processes saturated the cores in both runs. The heap stayed at 3.1-3.4 GB after the load, where the purge had left 1.4-1.8 | |

The forward index of a segment of 15M rows grows from 28 to about 38 bytes per entry ([exact-statistics](exact-statistics.md)).

## Where the cores go
The traced run took 17.9 cores, before the last two changes. Rooflines are from single-threaded prototypes on a faster processor or, with *, estimates.

| Stage | Cores | Roofline | Redesigns tried | What remains |
|---|---|---|---|---|
| `knn` on the shards | 1.95 | 0.85 | Effort by the shard's share; the AVX2 scan | Each of four shards ranks centroids and scans cells. Recall is 0.96-0.99 per run, so fewer probes would miss 0.95 in some windows |
| Keyword | 1.6 | 0.6* | Live counts, twice | Dictionary misses in each segment, and exact counts of the memtables' lists |
| Filter and get, with their sources | 0.9 | 0.2 | Staged prefetches; shares of a page | A hit is about 45 cache lines in five dependent stages. Fewer need a row-major copy |
| The rest of `http` and `request` | 5.1, of which 1.4 in the kernel | 1.4* | Groups per view, one reactor, fewer threads ([view-groups](view-groups.md)) | 42,000 shard reads a second. Apart from the kernel and `memmove`, no function has 1%. Larger groups save 0.4 cores and one reactor 1.1, but at search p99s of 19 and 37 ms |
| `apply` | 3.2 | 0.55, or 1.4 at the miss latency of a busy host | Many prefetch variants ([apply-cost](apply-cost.md), [write-path-cost](write-path-cost.md)) | About 100 cache lines per write and replica. Sending tokens and codes to standbys is bounded by 0.3 cores |
| `control` | 2.9, of which 1.3 in the kernel | 0.8* | Shared votes, relayed results, repeated segments, shared GETs | A wake-up per message. 4 ms between batches saves 0.2 cores for 0.8 ms of the p99 |
| Flush, merge, transfer | 2.0 | 0.55* | Retired copies, stored token counts | Writing files to tmpfs, zeroing the copies' pages, FSST |
| The benchmark's exact scans | 0.2 | | | |

An untraced run on that machine, also without the last two changes, took 16.1 cores, at a write p99 of 101 ms and 105 in the worst window.
One with all changes, the reverted one too, took 16.2 cores, with windows of 100 and 108 ms, while the host withheld 47 s of CPU time. `knn` fell from 1,222 to 957 µs, and the largest heap rose
from 2.2 to 3.0 GiB. **So the purge rules have no demonstrated gain, and the write p99 is still missed.**

**No stage is within twice its first roofline, and each has had its redesign, except partitioning by value.** A bound for that, with filters and `knn` reading one shard and
wrong answers, saved 11% of the foreground threads, before its cost for writes. The others that are known sum to about 2.4 cores, and all but 0.3 of them break a latency limit.

## What failed, and wrong guesses
- **That the write p99 was queueing in the gateway or the publication schedule.** Those stages are 1.4 ms in the mean.
- **That copies of futures cost 1-4%.** A request copied 70 KB of them, but only in builds without LTO, which do not inline their constructors. Profiles of such builds overstate the gateway.
- **That new features had added a fixed cost to each search.** With `search-heavy` on one node, side by side, a build without LTO took 1.41 cores against 1.55 for 0.2.0, and
  the profile has no such function. With `single` it took 1.42 against 1.51. Both are one pair on a busy machine, and miss a gain of 20%.
- **Purging only whole huge pages** (`MIMALLOC_ALLOW_THP=2`) raised their share of the heap from 68% to 76%, and saved about 1% of apply and `knn` (paired). Not taken.
- **Faulting the heap in from a background thread** was not built. Each thread searches mimalloc's arenas from its own position, so no other thread can predict its next pages.
- **A profile of the local peak on the busy machine** was void. Its snapshots were seconds old, and live counts took three times their usual share.
