# Threads, the allocator and the shard count

## Problem
Apply, queries, flushes and merges share a node's cores. The search p99 must stay under 20 ms, and the store leaves only
about 15 ms of the acknowledgement's 100 ms. On 4 cores (1M rows, 2 shards, 80,000 writes/s) a node used 2.5-2.7 cores:
request threads 1.4 (0.6 shard query time, 0.3 kernel wake-ups), apply 0.5, control 0.2, flush 0.16, scan 0.14, merge 0.11.

## Scheduling
4-core VMs, two VMs with two 30 s runs each. The VMs differ more than most options do.

| Option | Keyword p99, ms | Choice |
|---|---|---|
| Niceness alone | 25.1, 28.5, 11.7, 10.8 | |
| Flushes, merges and scans in `SCHED_IDLE` | 17.2, 12.5, 4.4, 11.2 | Kept, with a monitor that promotes starving jobs |
| A 0.5 ms scheduler slice alone | 59.1, 31.4, 13.4, 9.3 | No gain |
| Two request threads instead of four | 102.9, 82.9, 8.2, 14.8 | Saves about 10% of the CPU time, at the cost of the tail |

Running queries on the request thread instead of a pool took 2.98 to 2.69 cores (one run each, on different VMs, with other
changes). It may cost latency: at 150,000 writes/s on 8 cores, `baseline`, which uses the pool, has a get p99 of 4.3-4.8 ms
against 5.1-5.2 ms now.

## Flushes limited the write rate
8 cores, 2M rows, one 20 s phase each. With 2 shards, 300,000 writes/s caused refusals although a core was idle. A shard
flushes serially. At 140,000 writes/s on one shard, a flush finished every 1.4 s and the memtables passed the 192 MiB at
which admission slows down. A flush in the idle class that gets a third of a core is slow, but not starving by the
monitor's rule.

| Version | Write p99 at 225,000 or 250,000/s | At 300,000/s |
|---|---|---|
| Before | 113 ms at 225,000 | 4% refused; search p99 72 ms |
| `MIMALLOC_PURGE_DELAY=-1` | 125 ms at 225,000 | 4% refused; search p99 15 ms |
| Purge delay 60 s, late flushes outside the idle class, 8 uploads at a time instead of 4 | 95 ms at 250,000 | None refused; write p99 141 ms; search p99 12 ms |

The last row is from another VM, and its changes were not measured separately. More uploads were a wrong guess: in a cluster
they delayed WAL PUTs, and the limit is now 2. With that limit, 250,000/s still has a p99 of 95 ms. Building the next flush
during an upload was not built.

## Allocator
mimalloc returns freed memory to the kernel after 1 s, and a node frees a memtable about that often. Zeroing pages was 6% of
the samples in a profile. Without purging, the longest apply batch of a micro-benchmark fell from 9 ms to 0.7 ms, and apply
CPU time by 15%. A whole node went from 4.10, 6.08 and 7.50 cores to 3.96, 5.73 and 6.91 at 150,000, 225,000 and 300,000
writes/s (one run each, the first of them on a fresh VM), and from 1.5 to 2.5 GiB at 150,000. A delay of 60 s is the choice:
it settles at 1.9 GiB. jemalloc was no better.

### Who purges
mimalloc purges inside an allocation, on whichever thread first finds the delay expired. One node at 250,000 writes/s does not
show it: in 300 s, its memory fell every 60 s, and no second had a write p99 above 104 ms. So the purge was a wrong guess for one node's
isolated slow windows. With 8 nodes, every write waits for the stalled one. A thread now calls `mi_collect` every 60 s, and the delay
is 120 s, so that it never expires.

Local alternating runs of 150 s: 8 nodes with `--cores 2` on one 32-core VM, tmpfs, 2M rows, 100,000 writes/s. Nothing else changed
but two refactorings.

| | `d39394a` | With the purge thread |
|---|---|---|
| Highest write p99 of a second during the purges, ms | 132, 138, 130 | 95, 99, 95 |
| Highest get p99 of a second during the purges, ms | 34, 36, 36 | 4, 9, 3 |
| Highest write p99 of any other second, ms | 102, 106, 101 | 105, 110, 118 |
| Write p99 of the worst 30 s window, ms | 94.2, 97.3, 94.7 | 94.2, 94.7, 94.2 |
| Largest node's anonymous memory, GB | 1.25, 1.25, 1.26 | 1.28, 1.25, 1.26 |

The stall is gone, and the 30 s windows barely notice it. The other slow seconds are higher in all three pairs, for an unknown reason; none is within 4 s of a purge. Not tried: purging only whole huge pages (`MIMALLOC_MINIMAL_PURGE_SIZE`).

## Fat LTO
`lto = "fat"` with one codegen unit: 1.62, 1.77 and 1.72 cores against 1.87, 1.84 and 2.00, alternating on 5 cores of a
shared machine (1M rows, 80,000 writes/s, 20 s). That is about 8%. Its keyword p99 was higher in all three pairs (11.5, 2.0
and 5.5 ms against 4.3, 1.8 and 2.8), as was the generator's own delay, and the build took 8 minutes on 8 busy cores. It is
not the default, and no published figure uses it. `CARGO_PROFILE_RELEASE_LTO=fat CARGO_PROFILE_RELEASE_CODEGEN_UNITS=1`
selects it.

## Two shards or four
One 20 s phase each. Before the flush change, 4 shards looked better: they held 225,000/s (p99 97 ms) and refused nothing at
300,000/s. Afterward:

| Writes/s | Cores, 2 / 4 shards | Write p99, ms | PUT/s |
|---|---|---|---|
| 100,000 | 2.54 / 2.92 | 92 / 92 | 423 / 825 |
| 150,000 | 3.53 / 4.34 | 92 / 94 | 428 / 829 |
| 200,000 | 4.85 / 5.76 | 103 / 98 | 447 / 850 |
| 250,000 | 5.68 / 6.62 | 95 / 104 | 453 / 850 |
| 300,000 | 7.34 / 7.80 | 141 / 252 | 463 / 856 |

Every search but a get runs once per shard, and costs 30-45% more with 4. The default stays 2.

## One document per request
The `single` profile took 6.5 cores at 100,000 writes/s and missed the service levels. "Local" below is 4 cores of a machine
that other work shared, 200,000 or 500,000 rows and 40,000 writes/s, in CPU µs per write with its searches. Equal runs
differ by 10% there. Each of about 8,000 connections is idle for 80 ms, so the profile consists of cache misses and has no
dominant function.

| Change | Local alternating runs, before → after | Choice |
|---|---|---|
| One scheduler per thread, with framing on `httparse` (not separated) | 67.5, 59.5 → 57.2, 59.5 µs; search p99 10 → 26-29 ms | Kept, with the next row |
| Acknowledgements run after new requests, in slices of 0.3 ms | Search p99 26-29 → 5 ms (two runs each, not alternating) | Kept |
| The control loop collects groups of writes on its timer | 57.5, 63.3, 62.0 → 49.7, 52.5, 54.7 µs; the control thread 10 → 5 µs | Kept |
| The descriptor table grows at start | Write p99 in the first second 404, 533 → 99 ms (one run after) | Kept |
| A busy thread sleeps 0.5 ms between passes | 47.5, 52.8, 50.7 → 49.7, 52.5, 54.7 µs; 1 ms is no better | Removed |
| Prefetching a task's 3.8 KB of state before its poll | 52.4, 52.2, 56.8 → 49.7, 52.5, 54.7 µs | Within the noise; not kept |
| A per-thread LIFO cache of small blocks in front of mimalloc | 49.4, 56.0, 59.0 → 49.7, 52.5, 54.7 µs; reference workload 21.3 → 20.7 (means of four) | Within the noise, and `unsafe`; not kept |

- **Plain FIFO order was a wrong guess.** A slow PUT makes several segments durable at once, and their acknowledgements take a
  thread many milliseconds. Tokio had hidden that, because wake-ups from other threads wait in a queue of lower priority.
- **Saving the HTTP threads' wake-ups was another.** The expensive ones were those of the control loop, which was woken 8,000
  to 10,000 times a second. Collecting on a timer adds about 1 ms to the median write.
- **The generator's stalls of 100 to 460 ms** came when it needed more connections. In a process with threads, each doubling of
  the descriptor table waits for an RCU grace period and blocks every `socket` call. That explanation was not traced, only
  tested by the change.

All changes together, on 8 cores of an idle machine with 2M rows. The versions alternate, and both use the new load generator.

| | `9dd1f8a` | With these changes |
|---|---|---|
| `single`, 100,000 writes/s, 60 s: busy cores | 6.64, 6.47, 6.41 | 5.25, 5.44, 5.42 |
| Write p99 of the worse window, ms | **120**, 99, 99 | 93, 95, 95 |
| Search p99 of the worst class and window, ms | 13.6, 9.5, 9.9 | 5.7, 6.1, 6.6 |
| Reference, 150,000 writes/s, 14 s: µs per write | 23.2, 22.9, 22.8 | 22.7, 23.1, 22.5 |
| Search p99 of the worst class, ms | 6.0, 5.4, 5.6 | 4.2, 4.5, 4.7 |

Of the remaining 54 µs, 19 are the HTTP threads' kernel time: TCP, which over loopback includes the client's receive path, and
wake-ups. They use 22 in user space, of which the shards' searches are 9.

A connection cannot move to an idle thread, but that did not show in the tail: `search-heavy` on 4 local cores had a p99 of 2.1,
1.6 and 1.6 ms against 3.7, 2.9 and 1.8. In a cluster, a reply from another node now changes threads once more. Two local nodes
without standbys used 39.2, 37.1 and 39.0 µs per write against 37.0, 37.0 and 34.7 at `982efbb`, and their search p99 was 0.7 ms
higher. That difference includes the new lanes between nodes.

## Shedding reads
Short reads run on the thread that receives them, so they never reached the bound of the query pools. At three times the
sustainable rate their p99 was 30 s. The first three rows are one local run each on 2 cores, with 10,000 writes/s and 45,000
searches/s offered.

| Design | Write p50 / p99, ms | Finding |
|---|---|---|
| None | 492 / 1,122 | |
| Refuse a read whose task has waited 10 ms, on Tokio's scheduler (`6d47f79`) | 268 / 606 | New tasks probably overtake those in its overflow queue, which stays long |
| Admit 10 ms of reads per pass of a FIFO scheduler | 111 / 150 | Kept |

Both designs starved reads when writes were the overload: mostly 100 to 700 searches/s were served beside 250,000 offered writes/s. A
pass now admits reads for a quarter of the previous pass's duration if that is more. Only the unit test's model checks that.

On the 8 idle cores, with 50,000 writes/s and 120,000 searches/s offered for 10 s:

| | `9dd1f8a` | With shedding |
|---|---|---|
| Searches answered per second (4 times the keyword class) | 42,700, 49,100, 48,100 | 41,800, 38,800, 36,300 |
| Write p50 / p99, ms | 198 / 350, 178 / 324, 183 / 344 | 113 / 155, 115 / 147, 116 / 153 |

So shedding keeps about 80% of the throughput, because a 429 still costs its TCP work. Before, a search waited the generator's
whole timeout for a connection. In a local run at twice the sustainable rate, a separate client got its answer or its 429 after
19 ms (median; at most 46 ms). Four stops of the process for 100 to 300 ms at 40% utilization caused no refusal.

## Open
- Isolated 30 s windows have a write p99 of 103-123 ms at rates that otherwise give 93 ms. The disk that the store shares with
  the cache is a suspect; that was not tested.
- A gateway sheds only for its own threads. With two nodes, part of the queue is on the other node, and refusals reached their full
  rate after 6 s instead of 2 (one run).
- A closed-loop client that saturates a node with more than 20 ms of reads per thread gets 429s too.
