# Fewer, busier threads and fewer packets

## Problem
At the full peak each of 8 nodes spread about 1.8 cores of foreground work over 8 `http` and 8 `request` threads. The cluster switched threads 112,000 times a second,
and nearly every request began with a wake-up and cold caches.

## Method
Eight VMs of 8 cores, 24M rows in 4 shards, 250,000 writes/s + 15,000 searches/s. A temporary switch changed every 10 s within one run. Each figure is the median of four
phases. "Foreground" is the busy cores of all nodes' `http`, `request` and `control` threads. The latencies of these rows did not differ by more than their noise.

| Change, added to the last kept row | Foreground | Thread switches/s | Packets/s out | Choice |
|---|---|---|---|---|
| Eight threads of each kind | 16.17 | 112,000 | 137,000 | |
| Connections move to as few HTTP threads as the load needs | 15.15 | 85,000 | 138,000 | Kept |
| One `request` thread, which overflows at 1.5 ms of queued work | 13.72 | 54,000 | 134,000 | Kept |
| A link is written after the thread's other ready tasks | 12.94 | 50,000 | 84,000 | Kept |
| Instead, at the next millisecond | 12.82 | 49,000 | 77,000 | No: a lone client would wait 1 ms per hop |
| Those threads wake at most once per millisecond | 12.61 | 46,000 | 83,000 | No: 3 ms more per search |
| The control loop too | 12.24 | 42,000 | 75,000 | No: an acknowledgement passes it five times |
| The same without the control loop, and 4 ms more between batches | 12.27 | 45,000 | 81,000 | No: up to 4 ms of the acknowledgement's 100 |

The first two rows already read frames on one thread and hand every query over, so they may overstate the earlier executor's cost.

- An earlier prototype ran every peer query on its connection's task, and doubled the median once queries were expensive. Hence the limit is on
  queued time, not on a count: at a mean above 1.5 ms, everything overflows.
- A TLS stream cannot change its Tokio runtime. A moving connection therefore replaces its socket with a duplicate descriptor.

## Choosing a replica
Five phases each in a later run. The p99 is the mean of the seconds' p99s.

| Choice | Keyword p50 / p99, ms | Foreground |
|---|---|---|
| At random | 24 / 138 | 12.34 |
| **The fewest pending calls** | 21 / 83 | 12.33 |
| The same replica, until it has four more pending calls than the other | 21 / 113 | 12.29 |
| The fewest pending calls, with the program's code in huge pages | 24 / 117 | 12.18 |

The last row should have the second one's latency, so the gain is probable and not established. A fixed replica was expected to combine more frames, and saved no packet. Huge
pages for code save about 1% and need `unsafe` remapping, so they were dropped. Purging only whole huge pages (`MIMALLOC_ALLOW_THP=2`, on half of the nodes) raised their share of the heap from 89% to 99%,
for 0.2 GB a node and no visible gain. 

## Still fewer threads
The same method on 60M rows, with six phases per row. The profile is flat and mostly cache misses: when a cache in the allocator removed its 0.6 cores, the total did not fall, probably because
the first write to each block then missed instead.

| Change, against the first row of its run | `http` + `request` cores | Keyword p50 / p99, ms | Choice |
|---|---|---|---|
| *Run 1*: each overflow thread fills before the next is used | 10.39 | 21 / 91 | Kept |
| Instead, overflow to a work-stealing runtime | 10.51 | 26 / 116 | Replaced |
| Non-temporal prefetches for vector codes and intersected postings | 10.26 | 20 / 115 | Kept |
| HTTP threads double at 97% utilization and aim for 70%, not 85% and 55% | 9.90 | 22 / 82 | Reverted, see below |
| *Run 2*, with two replicas missing | 10.26 | 19 / 108 | |
| The same non-temporal prefetches | 10.14 | 17 / 63 | |
| Every prefetch non-temporal | 10.47 | 18 / 71 | No |
| Overflow at 5.5 ms of queued work instead of 1.5 | 9.67 | 25 / 84 | No: a quarter of the search limit |
| That, and always one HTTP thread | 9.25 | 23 / 82 | A bound |

The links hid what busier HTTP threads cost. On one node at 250,000 writes/s, three alternating runs had write p99s of 99, 128 and 100 ms and search p99s of 6, 21 and 6 ms with them, and 93, 97 and 105 ms and 4, 6 and 5 ms without. Three earlier runs with them had 127, 103 and 107 ms.

A vector scan reads about as much as the L2 cache holds, so non-temporal prefetches were expected to save 0.6 cores of later misses. They save 0.1.
Two smaller changes are from the profile alone. Reading the thread's CPU clock twice per shard read took about 0.15 cores, so the first millisecond now counts as CPU time. An exact scan that
drops a vector after a quarter of its components took the `scan` threads from 0.53-0.61 cores to 0.37-0.40.

## On three nodes
With TLS, publications and the write path's new checks included, two alternating series against `9180795` at 100,000 writes/s gave 5.14, 4.70 and 4.26 cores against 4.86, 4.72 and 4.90, and later
4.48, 4.69 and 5.39 against 4.98, 5.33 and 4.78. In the first, the `request` threads fell from 23% to 17% of the CPU time, while `apply` rose from 15% to 19% and `control` from 15% to 20%.
The write p99 rose by 2-8 ms, and once by 26 ms on a busy host.
