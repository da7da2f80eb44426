# Measurements before release 0.4.0

[docs/performance.md](../docs/performance.md) has the present figures. Here, "current" is the code at the time of each run.

## The local peak of 0.3.0 against 0.2.0

250,000 writes/s + 15,000 searches/s on a 32-core AMD EPYC virtual machine, by the [present command](../docs/performance.md#one-machine), without a refusal. The releases alternate, and the p99s are those of the worst window and class.

| Cluster | Release | Busy cores | Write p99, ms | Search p99, ms | PUT/s |
|---|---|---|---|---|---|
| Eight nodes, 8M rows in 4 shards with standbys, 60 s | 0.3.0 | **18.6, 15.3, 14.6** | **103, 164**, 99 | **21, 102**, 17 | 420 |
| | 0.2.0 | 18.8, 19.3, 19.3 | **109**, 98, 99 | 19.6, 16, 17 | 829 |

Eight nodes needed **0.80 of 0.2.0's CPU time** by the medians, against a target of two thirds, and **held the service levels in one run of three**; 0.2.0 held them in two.
The host withheld CPU time in the three runs that missed, and over a core in the worst. A write was acknowledged after about 80 ms.

## Shared logs against 0.2.0

The [reference workload](../docs/benchmark.md) at 250,000 writes/s + 15,000 searches/s, on a 32-core AMD EPYC virtual machine with the data on tmpfs. Each version alternates with 0.2.0, with three
runs each. No answer was wrong. In the runs of one node, only the first pair had a quiet host.

| Cluster | Version | Busy cores | Write p99, ms | Search p99 of the slowest class, ms | PUT/s |
|---|---|---|---|---|---|
| Eight nodes with 8M rows in 4 shards and standbys; 60 s | `b8605749` | 15.5, 16.7, 17.1 | 99.8, **101.4, 100.4** | 18, 20, 19 | 422 |
| | 0.2.0 | 20.9, 21.1, 20.0 | **128, 110, 101** | **34, 25**, 18 | 829 |
| One node on 8 cores with 2M rows; 16 s | `f788417f` | 5.7, 7.5, 7.8 | 98, **313, 506** | **46, 231, 188** | 221 |
| | 0.2.0 | 6.1, 6.3, 7.4 | **161, 197, 373** | **59, 77, 30,016** | 422 |

Bold figures miss the service levels, and no run held them all. One node's searches [wait for a GET](../docs/guarantees.md#clocks). Eight nodes refused nothing. One node refused 3-6 requests per run, and 17,418 in the last run of 0.2.0.
The store receives 3 bytes per byte ingested, against 2 in 0.2.0.

```sh
scripts/measure-node.sh --output-dir /dev/shm/peak --node-cpus "0-31 0-31 0-31 0-31 0-31 0-31 0-31 0-31" \
    --client-cpus 0-31 --store-cpus 0-31 --node-flags "--cores 4" --load-flags "--shards 4" --rows 8000000 \
    "peak --write-rate 250000 --warmup 10s --duration 60s"
scripts/measure-node.sh --output-dir /dev/shm/one "single --profile single --write-rate 80000 --warmup 4s --duration 10s" \
    "one --write-rate 250000 --warmup 4s --duration 16s"
```

**All other figures here, including those from separate machines, precede the corrections of 0.2.0.** Between machines, a search also waits one round trip [for its view](../docs/guarantees.md#clocks).

## One node

One node is pinned to 8 cores of a 32-core AMD EPYC virtual machine. The store (PUT latency 20-80 ms) and
the load generator have other cores, and the store shares its disk with the node's cache. The table has 2M rows in 2
shards, without a standby, and each load of it has a new seed. [benchmark.md](../docs/benchmark.md) defines the workloads and the
service levels. Answers are checked in every run, and none is wrong.

At 400,000 writes/s + 24,000 searches/s, with [fewer HTTP threads](busy-threads.md#still-fewer-threads), `dd3df4c` **served 312,000-380,000** on 7.8 cores and refused the rest.

**The other figures of this section and the next are from release 0.1.0.**

Runs marked † or ‡ are from a second machine of the same type, with 9 cores for the store and the generator. Other work
keeps up to 12 further cores busy during † runs, and up to 3 during ‡ runs. All other runs have a machine to themselves.

```sh
cargo build --release
scripts/measure-node.sh --details threads,windows "reference --write-rate 150000 --warmup 15s --duration 180s" \
    "peak --write-rate 250000 --duration 180s"
```

### 150,000 writes/s + 9,000 searches/s

The runs last 180 s and alternate with the tag `baseline` (`--node-binary`). "Highest" is the p99 of the worst 30 s window
and, for searches, of the worst class.

| Version | Writes/s | Write p50 / p99 / highest, ms | Search highest, ms | Recall@10 | Busy cores | Service levels |
|---|---|---|---|---|---|---|
| `2f0b645` | 150,024 | 79 / 92 / 92 | 4.9 | 0.980 | 3.56 | held |
| `2f0b645` | 149,935 | 79 / 91 / 92 | 4.8 | 0.980 | 3.40 | held |
| `2f0b645` | 150,717 | 79 / 91 / 92 | 4.8 | 0.968 | 3.49 | held |
| `baseline` | 149,900 | 81 / 104 / **118** | 9.9 | 0.974 | 4.94 | missed |
| `baseline` | 150,230 | 81 / 99 / **109** | 9.3 | 0.982 | 4.79 | missed |
| `baseline` | 150,067 | 82 / 119 / **167** | **23.3** | 0.983 | 5.01 | missed |

That is 43,200 writes/s per busy core with their searches, **1.42x `baseline`** by the medians. The node sends 435 PUT/s,
writes 3.5-3.6 bytes per byte ingested and holds up to 2.4 GiB of anonymous memory; `baseline` needs less of the last two, 3.0-3.1
bytes and 1.6 GiB. The merge lag is at most 47 s.

### Higher rates

Each of the three runs continues on its table at 250,000 writes/s. Searches are 6% of
the writes, and nothing is refused.

| Writes/s | Duration, s | Write p50 / p99 / highest, ms | Search highest, ms | Recall@10 | Busy cores | Service levels |
|---|---|---|---|---|---|---|
| 249,934 | 180 | 82 / 96 / 99 | 7.4 | 0.978 | 5.55 | held |
| 249,849 | 180 | 82 / 95 / 98 | 6.8 | 0.979 | 5.50 | held |
| 250,272 | 180 | 83 / 95 / 96 | 6.9 | 0.980 | 5.56 | held |
| 299,265 | 45 | 84 / 101 / **103** | 8.3 | 0.986 | 6.44 | missed |
| 349,093 | 45 | 88 / 165 / **177** | **21.8** | 0.977 | 7.19 | missed |

**250,000 writes/s + 15,000 searches/s** is a steady state, with a backlog of 10M to 16M entries and a merge lag of at most 48 s.
An acknowledgement waits for the slowest of the overlapping PUTs, so its p99 is
88 ms even at 50,000 writes/s, and only 12 ms of the limit remain for queueing. [Two other series](earlier-cluster-runs.md#other-earlier-runs) missed the service levels.

![p99 latency against writes per second](latency-against-load.svg)

Each point is one 20 s phase (2 shards †, 4 shards ‡), and the search line is the slowest class. With 2 shards, these short phases hold
the service levels up to 350,000 writes/s. That is more than in the table above, and the cause of the difference is not known. Four
shards send about twice the PUTs and use 13-43% more CPU in these phases, which do not alternate. At 400,000 writes/s they refuse
searches, so that point is not drawn.

```sh
python3 scripts/plot_latency.py < journal/latency-against-load.csv > journal/latency-against-load.svg
```

### Other loads and faults

One run each, unless two figures are given. The flags are those of a phase or of `measure-node.sh`.

| Case and flags | Target | Result |
|---|---|---|
| `--profile attributes --write-rate 300000`, 45 s | 6 µs a patch | Met: 4.7 and 5.0 µs with flushes and merges; p99 90 ms |
| The same with `--load-flags "--shards 4"`, 60 s ‡ | 6 µs | Met: 5.8 µs; p99 88 ms |
| The same with `--node-cpus 0-3 --standby-cpus 4-7` and 2 shards, 60 s ‡ | 10 µs | Met: 8.1 µs; p99 89 ms |
| `--profile single --write-rate 100000 --warmup 15s`, 60 s | 100,000 writes/s | Met within the service levels: 99,938 and 100,001/s on 5.7 cores; highest write p99 95 ms, search p99 6.1 ms. The HTTP threads take 75% of the CPU time, nearly half of it in the kernel |
| 150,000/s with `--pause-merges-at 30s --pause-merges-for 60s`, 300 s † | Search p99 within 1.5x; backlog gone in 180 s | Met: at most 1.9 ms during the pause, against 2.0-3.4 ms outside it. The backlog is 23M entries in the second half of the pause, and 6.5M in the 30 s after it. Every window holds the service levels |
| 150,000/s with merges paused for good, `--node-flags "--max-merge-backlog-mib 1024"`, 150 s † | 429 before latency or memory collapses | Met for searches (p99 at most 1.7 ms) and memory (2.8 GiB). Writes are first delayed by seconds. The 429s begin within 30 s, and after 60 s every write gets one |
| 750,000 writes/s + 45,000 searches/s for 90 s ‡ | 80% of the maximum; bounded memory; recovery | Met: 385,000 writes/s and 30,000 searches/s are served and the others get 429, in 4.4 GiB. With refusals counted as timeouts, the median search takes 30-48 ms. At 150,000/s afterward, the first window holds the service levels |
| 150,000/s with `--store-flags "--slow-put-fraction 0.01"`, 60 s ‡ | Write p99 at most 250 ms | Met: 185 ms |

### Distance to the rooflines

Costs are from the median of three runs of `8485d08` at 150,000 writes/s: 22.3 µs of CPU time per write in all, divided by the threads'
shares. The rooflines come from single-threaded prototypes of each operation, without synchronization or I/O, weighted by the write mix.

| Stage | Measured, µs per write | Roofline, µs per write | Ratio |
|---|---|---|---|
| HTTP, parsing and responses, also those of searches | 6.0, of which 2.7 in the kernel | 0.8 for parsing; HTTP not measured | at most 7.5 |
| Commit protocol and WAL | 1.3 | not measured | |
| Apply: directory, text and vector cell | 3.6 | 0.5-0.9 | 4-7 |
| Flush, merge, upload | 1.8, 1.6, 0.2 | not measured | |
| Searches on the shards | 6.9 | below | |
| The benchmark's exact vector scans | 0.9 | | |

| Search, with its hits fetched | Measured, µs, 2M rows | `baseline`, µs | Roofline, µs, 7.5M rows | Ratio |
|---|---|---|---|---|
| Get | 12 | 15 | 1-2 | 6-12 |
| Filter | 115 | 171 | 17-20 | 6-7 |
| Keyword | 114 | 156 | 104 for one term, 280 for AND, 490-710 for OR | not comparable: the cost grows with the rows |
| `knn` | 522 | 784 | 234 | 2.2 |

The largest ratios are those of gets and filters, and the largest absolute gaps are in HTTP and apply. Between nodes, RPC adds to
these costs.

## Beside OpenSearch and PostgreSQL

Each pair ran once on one 8-core virtual machine with 2M rows of the reference workload. The load generator and Freshdex's store
shared those cores, which costs Freshdex the most. All systems had to hold a p99 of 1 s without a failed request for 60 s.
[benchmark.md](../docs/benchmark.md#comparison-with-opensearch-and-postgresql) lists the set-ups and where the comparison is unequal.
[query-performance.md](../docs/query-performance.md) compares single query features.

```sh
scripts/compare-peers.sh --systems "$PEER,freshdex" --client-cpus 0-7 --store-cpus 0-7 --memory-gib 12 --freshdex-limits peers \
    --peer-rate "$RATE" --freshdex-rate 60000 --bisections 2 --warmup-seconds 60 --trial-seconds 20 --final-seconds 60
```

| Peer | Its writes/s | Its write / keyword p99, ms | Freshdex's writes/s | Its write / keyword p99, ms | Ratio |
|---|---|---|---|---|---|
| OpenSearch 3.5, without vectors | 5,902 | 696 / 28 | 209,204 | 383 / 81 | 35 |
| PostgreSQL 18 with pgvector | 3,430 | 586 / 586 | 177,991 | 553 / 68 | 52 |
| PostgreSQL 18, without vectors | 5,829 | 569 / 459 | 149,197 | 348 / 24 | 26 |

The peers do worse here than in earlier measurements of a similar workload, on 8 cores with 2M rows and without vectors. There PostgreSQL reached
22,313 writes/s, and OpenSearch 26,595 with a 1 s refresh, so without freshness. The gap is not fully explained. Against PostgreSQL's figure, the 150,000 writes/s of [One node](#one-node) are 6.7 times as many.

## Several nodes

**Eight machines hold the full peak's rates, but miss its latency and CPU targets.** No run had a wrong answer.

### The full peak on 8 machines

Each node is an 8-core AMD EPYC virtual machine with 32 GiB and 24 GiB of free disk, with default node and kernel settings. It holds one replica
of a shard of 15M rows. Twelve stores and six load generators have machines of their own. The machines limit the latencies in two ways:

- They reach each other through user-space tunnels. During the runs, a UDP echo between two nodes has a p50 of 3-4 ms and a **p99 of 20-25 ms**.
- They share their hosts, which take 1.7-2.5 cores from the eight nodes, and an acknowledgement waits for the slowest one.

```sh
# On each of the load generators; `freshdex bench --merge` then combines the reports.
freshdex bench --url "$URLS" --rows 60000000 --shards 4 --process-index "$i" --process-count 6 --load-only
freshdex bench --url "$URLS" --rows 60000000 --process-index "$i" --process-count 6 --skip-load \
    --write-rate 250000 --duration 20m --request-timeout 10s --json-file "report-$i.json"
```

| 250,000 writes/s + 15,000 searches/s | Target | 20 minutes | Then 5 minutes | Then 5 more |
|---|---|---|---|---|
| Refused or failed requests; unhealthy nodes | none | none | none | none |
| Write p50 / p99 / worst window's p99, ms | p99 100 | 131 / **264** / 426 | 140 / **281** / 365 | 153 / **336** / 594 |
| Keyword p50 / p99 / worst window's p99, ms | p99 20 | 13 / **52** / 121 | 16 / **80** / 102 | 18 / **87** / 102 |
| Recall@10 of `knn`; near fresh rows | 0.95 | 0.982; 0.975 | 0.967; 0.958 | 0.983; 0.992 |
| Busy cores | 12 | **16.1** | **16.3** | **16.2** |
| Table file bytes per write, uploaded + downloaded | 1,600 | **1,920** in the second half | **2,119** | **1,778** |
| PUT/s | 1,000 | 840 | 848 | 841 |
| Bytes written per byte ingested | 8 | 3.0 | 3.6 | 3.2 |
| Merge lag, s | 120 | 59 | 52 | 51 |
| Largest node, GiB; of that anonymous | | 27.4; 6.1 | 26.3; 5.0 | 26.4; 5.1 |

The runs of this section had [fewer HTTP threads](busy-threads.md#still-fewer-threads) than the current code, which needs **about 0.5 cores more**.
The disks stay within a few GiB of full, which forces earlier merges. With merges paused for 60 s, the keyword p99 of a window was at most 102 ms, against 76-82 before, and the
backlog was gone within 60 s. After SIGKILL of all nodes, the cluster is green 17 s after their start. While the rows loaded at full speed, nodes that lagged were repeatedly marked unhealthy. The run precedes the present [rule for lag](../docs/monitoring.md#unhealthy-nodes).

| Busy cores in the 20 minutes | |
|---|---|
| Searches on the shards: keyword, `knn`, filter, get | 2.0, 1.8, 0.8, 0.1 |
| The rest of the `http` and `request` threads: parsing, fetches, RPC, TLS, TCP and wake-ups | 4.7 |
| Apply, on both replicas | 2.4 |
| The control loops: commit protocol, WAL, streams and publications | 2.1 |
| Flushes, merges, transfers | 0.9, 0.5, 0.4 |
| The benchmark's exact vector scans | 0.5 |

A write takes 88 ms on average until its owners have committed it, and 43 ms more until all earlier batches are decided and applied on both replicas.

On eight other machines with 30M rows, three runs of 120 s alternated with the previous release. Each followed a restart, and a refusal counts as 10 s.

| Version | Busy cores | Write p99 (worst window), ms | Keyword p99 (worst window), ms | Refused searches |
|---|---|---|---|---|
| Current, 4 shards | 15.5, 16.3, 16.4 | 295 (303), 401 (444), 317 (383) | 50 (58), 137 (207), 67 (77) | none |
| Previous, 8 shards | 21.5, 22.9, 23.2 | 692 (864), 1,032 (1,409), 1,442 (1,794) | 219 (279), 1,163 (refusals), 504 (958) | 0, 7,793, 1,131 |

### Faults at the peak

Each fault was applied once, for 10-25 s, and no answer was wrong. The generators' figures include the requests through the faulty node, and in the plot a refusal counts as 10 s.
*Back* means that from then on the offered rates were served, at median latencies like those before.

![Writes per second and p99 latency while one node is delayed, another loses packets and a third has little bandwidth](full-peak-slow-node.svg)

| Fault | Node | Unhealthy after | Result |
|---|---|---|---|
| 100 ms added to its packets | Standby | 2.2 s | Back after 4 s. It refuses 16,764 writes until the generators follow its readiness check |
| 5% of its packets lost | Gateway | 2.1 s | Back after 4 s, with 8,584 writes refused |
| 100 Mbit/s | Owner | 2.2 s | **Back after 6 s.** Most searches wait 1-2 s meanwhile, and about 5,500 fail |
| Stopped 90% of the time | Owner | 2.6 s | Back after 4 s |
| No route to the store | Owner | 1.4 s | Back after 4 s. **Writes then took 0.5-2 s for another 8 s**. The simulation shows the same while the backlog drains over a nearly full link |
| A full disk | Owner | 0.4 s | Back after 1 s |
| SIGKILL | Coordinator | | Searches wait up to 1.25 s |
| SIGKILL | Owner whose standby was behind | | **Writes and searches wait about 2.6 s** |
| The store stalls for 10 s | | No node | No search fails. They take at most 206 ms during the stall, and **up to 770 ms** while the waiting writes drain |
| Every PUT takes 1.5 s | | No node | No request fails. Searches take at most 305 ms, and writes about 2.5 s |

**A standby that has fallen behind can need minutes to catch up** on these machines: its stream needs about 20 MB/s, and one connection between some of them carries little more.
The two kills precede the [present failover](#failovers-and-restarts).

### Overload

One run each, in this order, after the faults above and therefore with only two of the four standbys serving.

| Offered writes/s + searches/s | Length | Served | Write p99 | Keyword p50 / p99 |
|---|---|---|---|---|
| 450,000 + 15,000 | 45 s | All | 643 ms | 33 / 258 ms |
| 250,000 + 120,000 | 45 s | All writes, and 40,000 searches/s | 614 ms | |
| 1,200,000 + 15,000 | 150 s | 504,000 writes/s, and all searches | | 49 / 260 ms |

In the last run, flushes limit the rate, which varies between 240,000 and 840,000 over periods of 6 s. The excess gets 429. The standbys fell behind, and two could not reopen on their nearly full disks.
Where writes saturate the processors instead, searches become slow and are shed.

### Nodes on one machine

Three runs each, alternating with the previous release `9180795`, on a 32-core AMD EPYC virtual machine with the store and the caches on tmpfs. They precede splits, paging and the present admission control.
Later runs of 8 nodes had write / search p99s of **100.4** / 11 ms on 16.0 cores on a quiet host, and **125 / 29** and **533 / 255** ms on a busy one.
The p99s are those of the worst window and class.

| | Version | Busy cores | Write p99, ms | Search p99, ms |
|---|---|---|---|---|
| 3 nodes, 2M rows, 100,000 writes/s, 30 s | Current | 4.48, 4.69, 5.39 | 93, 94, **116** | 7, 8, **21** |
| | Previous | 4.98, 5.33, 4.78 | 91, 92, 90 | 6, 6, 5 |
| 8 nodes, 8M rows in 4 shards, 250,000 writes/s, 60 s | Current | 15.9, 16.3, 16.1 | **103, 104, 103** | 12, 14, 13 |
| | Previous | 19.5, 19.1, 19.3 | **112, 110, 107** | **22, 22**, 17 |

```sh
scripts/measure-node.sh --output-dir /dev/shm/freshdex --node-cpus "0-4 5-9 10-14" "three --write-rate 100000 --warmup 10s --duration 30s"
scripts/measure-node.sh --output-dir /dev/shm/freshdex --node-cpus "$(printf '0-31 %.0s' {1..8})" --client-cpus 0-31 --store-cpus 0-31 \
    --node-flags "--cores 4" --load-flags "--shards 4" --rows 8000000 "eight --write-rate 250000 --warmup 10s --duration 60s"
```

### Failovers and restarts

100 bulks of 20 patches and 100 searches a second go through the other nodes, with the store's default latency. A *pause* is the time between two acknowledgements.
The runs alternated on 6 cores of a 32-core machine with a load average of 70-150, and the current version was a debug build. No request failed.

| Event | Figure | Current | Release 0.2.0 |
|---|---|---|---|
| SIGKILL of an owner, 15 times | Longest pause | 0.27-0.40 s | 1.28-1.43 s |
| | Slowest write / search | 0.47 / 0.11 s | 1.54 / 0.12 s |
| SIGKILL of the coordinator, 15 times | Longest pause | 0.23-0.46 s | 0.94-1.30 s |
| | Slowest write / search | **0.61 / 0.64 s** | 1.36 / 1.30 s |
| Rolling restart of 16 nodes with 8 shards | Sum of the pauses above 150 ms | 0.8, 0.5, 1.1 s | 5.3, 4.5, 5.2 s |
| With 16 shards | | 0.3, 0.8 s | 13.0, 11.9 s |
| A standby stalls for 200 ms each second | Write p99, which is 88-93 ms without stalls | 95, 91, 92 ms | 266, 271, 272 ms |
| | Search p99, which is 11-17 ms without | **52, 47, 50 ms** | 63, 64, 63 ms |

```sh
scripts/measure_pauses.py kill-owner BINARY... --shards 4     # or kill-coordinator
scripts/measure_pauses.py rolling-restart BINARY... --nodes 16 --shards 8
scripts/measure_pauses.py stalling-standby BINARY... --faults 2
```

### Scripted updates

Three runs each, with 3 nodes on one 8-core AMD EPYC virtual machine.

| Load | Result |
|---|---|
| 20,000 guarded decrements/s of one row, as single requests or in bulks of 20, for 30 s | Write p99 87 to 91 ms. The stock fell by exactly the number of sales |
| `_update_by_query` on about 240,000 of 2M rows, beside 80,000 writes/s | 8.5 to 8.8 s, about 213,000 rows updated. Write p99 96, **104**, 100 ms, and **103**, 92, 98 ms without it |
| The same beside 150,000 writes/s from a second machine | 10.3 to 13.6 s, about 187,000 rows updated. **The machine missed the service levels at this rate even before the update began** |
| The same with the load generator on the nodes' cores | 10.7, **41.3**, 15.0 s |

The other matching rows were written concurrently, and `conflicts=proceed` skipped them.

### More nodes

**Thirty-two machines serve 1,000,000 writes/s + 15,000 searches/s over 240M rows, but refused 0.35% of the writes.** This is one run of 12 minutes with 16 shards, on
machines like those of the full peak, with 44 stores and 22 load generators. A UDP echo took 6 ms, and 35 ms at the p99. The rows loaded in 7 minutes.

```sh
freshdex bench --url "$URLS" --rows 240000000 --process-index "$i" --process-count 22 --skip-load \
    --write-rate 1000000 --search-rate 15000 --duration 12m --request-timeout 10s
```

| | Target | Result |
|---|---|---|
| Refused writes | none | **0.35%**, in 3 of 24 windows |
| Write p50 / p99, ms | twice the p99 of 8 machines | 291 / **1,376**; a p99 under 700 in 15 windows |
| Keyword p50 / p99 / worst window's p99, ms | likewise | 34 / 128 / **208** |
| Busy cores; per write with its searches | 1.25 times that of 8 machines | 56; 56 µs, of which 40 µs outside the shards' searches |
| Wrong answers; recall@10 | none; 0.95 | none in 6.4M; 0.979 |
| PUT/s; merge lag; largest node | | 1,750; 66 s; 28 GiB |
| SIGKILL of an owner after 11 minutes | | Writes waited about 3 s, and keyword searches at most 0.5 s. The writes in flight through it failed |

The refusals came from one owner whose flushes fell behind twice, while its round trips were twice the others'. It kept its shard and slowed the whole index. The run precedes the replacement of [owners with slow uploads](../docs/monitoring.md#blocked-owners).

| Other sizes, one run each | Result |
|---|---|
| 100 nodes on 16 machines of 4 cores, with 50 shards, 4,700 writes/s and 200 searches/s | 8.5 busy cores, and a write p50 of 130 ms. One delay of 1.6 s had no known cause |
| SIGKILL of its coordinator and nine owners at once | No request through the other nodes failed. Writes waited at most 2.3 s, and searches 2.1 s |
| 3 nodes with 500 indexes of 3 shards, on one machine, idle | 0.05 cores each, and 0.07 on the coordinator |
| The same on 3 machines, with 2 rows/s in each index for 10 minutes | No failure; write p50 / p99 73 / 136 ms; 0.9-1.2 cores a node; 2,200 PUT/s |
| That load on one machine whose other work needed twice its cores | Nodes were removed, 0.7% of the writes were refused, and the others waited up to 37 s. The run precedes the limit of 10 s for writes on a repeatedly paused node |

A search asks one node of each group of nodes with the same shards.

On paper, these break first at 1,000 nodes:

1. **Fan-out.** Every search asks half of the nodes, every gateway sends each owner up to 100 prepares a second, and every bulk waits for the slowest shard. All three need routing by
   something other than the key's hash.
2. **PUTs.** A busy shard sends 100 a second, so 1,000 shards exceed the 3,500 of an S3 prefix and cost more than the machines. Nodes
   would have to share one log among their shards, and write it less often.
3. **The coordinator.** It holds its message rate by spacing reports 0.1 ms per node, which adds 100 to 200 ms to each acknowledgement.
   Each idle node also exchanges about 40 messages a second with it, and each state lists all members. Reports need a tree.

## Growth

30M rows under 125,000 writes/s + 7,500 searches/s from `freshdex bench`, on virtual machines of 8 cores, 32 GiB and a 24 GiB disk, with 8 store endpoints of 2
cores. Each row is one run, and the machines' speed varies. No answer was wrong.

| Change | Duration | Requests | Store |
|---|---|---|---|
| From 2 to 4 shards on 4 machines, and 3.5 minutes later to 8 machines | 22 s for the split, 85 s for the moves | None failed in 13 minutes. Writes waited 1.5 s at the split and at most 1.9 s; `knn` recall@10 was 0.988 | 33 GiB before, and at most 40 GiB until the moves ended |
| Four empty machines download a standby of 12 GiB each | 85-98 s | None failed, and the longest write took 1.8 s | |

The store then grew to 50 GiB, the [steady size](../docs/performance.md#sizing) of this table under updates, which it had not reached before the split. An empty machine
downloads at 180-230 MB/s, which is 40-50% of its link's 455 MB/s and misses the target of 70%. It slows down when the store delays writes.

| Replicas, machines | Highest search rate without a refusal, in steps of 15 s beside 125,000 writes/s |
|---|---|
| 2, 8 | 63,000/s. Offered 73,000, they served 66,000 |
| 3, 12 | 98,000/s, the highest step. The step of 85,000 had 0.15% refusals |

## Tables beyond memory

The full peak on the same kind of 8 machines, with files in tmpfs taking the other memory. A node has 16 to 20 GB of queried files and a heap of 4 to 5 GB. These are
consecutive runs of 60 s, the last of 120 s, one each, with `--recall-rate 0`. Each served 250,000 writes/s + 15,000 searches/s without a wrong answer.

| Memory per node | Write p50 / p99, ms | Keyword p50 / p99, ms | Searches refused | Busy cores | Disk reads/s per node |
|---|---|---|---|---|---|
| 32 GiB | 137 / 287 | 12 / 36 | 0 | 16.1 | 0 |
| 24 GiB, falling to 20 in the last 15 s | 143 / 346 | 14 / 46 | 0 | 16.3 | 0 |
| 20 GiB | 147 / 578 | 12 / 121 | 0 | 19.5 | 10,000 |
| 16 GiB | 248 / 668 | 23 / 150 | 0.1% | 28.4 | 30,000 |

**The target of p99s within 1.5x at 16 GiB is missed**, by 2.3x for writes and 3 to 4.7x for searches. These disks serve 50,000 to 80,000 reads/s.

| One node | Offered | Result |
|---|---|---|
| 8 GiB, 8 cores, 15M rows in 20 GB | 10,000 writes/s + 600 searches/s | All served. Write p50 / p99 87 / 2,400 ms; keyword 14 / 250 ms |
| The same without the right to lock memory | the same | All served for 5 minutes, on another machine. Write p50 / p99 88 / 150 ms; keyword 14 / 82 ms |
| 4 GiB, 4 cores, `--memtable-mib 32`, 4.6M rows with `--dimension 768` in 17.5 GB | 2,000 writes/s + 200 `knn`/s | All served; `knn` p50 / p99 8 / 28 ms. Recall@10 is 0.950 over 60 queries, and an exact scan takes 28 s |

A node with its cache of 15M rows is green 20 s after a restart with 16 GiB, and 26 s with 8 GiB. An idle node without a cache downloads at 94% of a link
of 1 Gbit/s, 90% of 4 Gbit/s and 52% of 10 Gbit/s.

## Small indexes

Three nodes on one 8-core machine took 2 rows/s in each of 500 indexes for 10 minutes, without a failure and with a p99 of 95 to 272 ms per minute. Each index had
26 fields, one shard and one standby. They sent 1,200 PUT/s, and each node ended with 1,700 files of 310 MiB in all, 2,200 mappings, 190 descriptors, 1 GiB of heap
and 1.1 to 1.2 busy cores. On a machine without idle cores, the same nodes took each other for slow and refused 5% of the writes.
