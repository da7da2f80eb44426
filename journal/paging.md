# Tables that are larger than memory

## Problem
A node of 8 GiB with 14.7 GB of rows served nothing. Each page fault read 4 to 5 MB, because the disk's read-ahead is 8 MiB, and did so on an HTTP thread.

## Options
| Option | Outcome |
|---|---|
| `MADV_RANDOM` on every file | Not built. Recent kernels ignore references through such a mapping, so indexes would be evicted as readily as vectors |
| `pread` or direct I/O with a cache of our own | Not built. Every reader borrows from the mappings, so a table that fits would pay for copies, or there would be two read paths |
| `mincore` before each row, and a restart on another thread | Not built. A `knn` search misses in every round |
| **A budget: regions are resident by priority, and the others paged** | Chosen. A table that fits pays one load of a shared counter per payload |

## What failed
- **Wrong guess: that references keep pages in memory.** A thread read each resident page every 4 s. That worked when a script evicted only the paged
  regions: 74 MB/s of reads and a get p50 of 1.5 ms, against 804 MB/s and 146 ms for the earlier build with vectors and notes evicted. Under real
  reclaim at 300 to 500 MB/s, the kernel evicted indexes between two references, and the thread fell behind on its own faults. The full peak at 16 GiB
  served 8,000 of 15,000 searches/s, and a node's query threads took 30,000 to 500,000 major faults in 150 s. With `mlock`, one node at the same
  share of the load took 1,400. As the fallback for a process that may not lock memory, references failed too: on
  8 GiB it read 830 MB/s and served 57 of 10,000 writes/s. Random-access advice on the resident regions, without references, reads about 115 MB/s and serves all, at a write p99 of
  121 and 150 ms in two runs. That is better than the 2,400 ms with locks, on another machine, so locks may be unnecessary; the two were not compared directly.
- **Locked pages leave `Active(file)` and `Inactive(file)`**, so locking halved the measured capacity: 5.1 GB were resident instead of 10.1.
- **Locked indexes starved the opening of a shard.** It reads 1.2 GB of row records in row order, and had 0.7 GB of page cache. On 8 GiB it read
  1.2 GB/s for over 7 minutes without finishing. Row records now have the highest priority while a shard opens.
- Verifying cached files with `read` instead of a mapping did not shorten a cold start of 2M rows that fit: 3.6, 5.4 and 6.8 s against 4.1, 3.9 and 5.5 s
  on a busy machine. It is kept for its order of eviction, whose gain was not measured by itself.

## What limits it
At 16 GiB, a replica of 15M rows keeps its indexes, its text and part of its notes. Its share of the peak needs 30,000 reads/s in the cluster. A single node with
the same rates, which ranks all k neighbors itself, needs 40,000 to 50,000, about the limit of its disk. The query threads then take 2.5 cores, about half of that in `madvise`. A `knn` search reads 30 to 45 pages.
Not built: 8-bit vectors for the rerank, fetching only the final hits of a paged shard, verifying a merge's inputs while it copies them
instead of in two more passes, and a lower disk priority for scans. The figures are in [earlier-measurements](earlier-measurements.md#tables-beyond-memory).
