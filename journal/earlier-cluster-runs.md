# Cluster runs before the new lease and health model

These runs used 8 shards on 8 nodes. Those with other node counts have not been repeated.

## Several nodes

**No cluster on separate machines has held the latency service levels.** Eight nodes hold the full peak's rates for 20 minutes without a refusal or a
failure. No run had a wrong answer.

Each node is an 8-core AMD EPYC virtual machine with 32 GiB and 24 GB of disk, and has one shard of 7.5M rows and another's standby. Stores
(12 for 8 nodes, 40 for 32) and load generators are on machines of their own. The machines limit the latencies in three ways:

- They reach each other through single-threaded user-space tunnels, which are 40-90% busy at the peak. A node sends and receives about 100
  MB/s each. A bare TCP echo to an idle machine then has a p50 of 2-8 ms and a **p99 of 24-201 ms**, against 4-7 ms without load. A search needs three
  round trips or more.
- They share their hosts. Usually under 10% of a machine's CPU time is stolen, but once it was 92%.
- Their speeds differ, and an acknowledgement waits for the slowest shard.

On loopback, eight nodes with `--cores 2` that share 16 cores of the 32-core machine with the store and the generator **hold all service levels** at 100,000 writes/s + 6,000 searches/s over 2M rows for 180 s: the write p99 is
97-99 ms per window and the search p99 6-9 ms, at 832 PUT/s. The slowest of 8 shards' PUTs alone takes about 89 ms. They miss the levels at 110,000 writes/s, and at 80,000
when the host steals two cores. These are single runs at `4ce4ab1`, with the store and the caches on tmpfs, of
`freshdex bench --url "$URLS" --rows 2000000 --shards 8 --write-rate 100000 --duration 180s`.

```sh
# The default buffers let file transfers fill the tunnels' queues, which raises the echo's p99 to 230-340 ms.
sysctl net.ipv4.tcp_slow_start_after_idle=0 net.ipv4.tcp_wmem="4096 131072 1048576"     # every machine
sysctl net.ipv4.tcp_wmem="4096 131072 262144" net.ipv4.tcp_rmem="4096 131072 393216"    # then on the stores
# On each of COUNT load generators; `freshdex bench --merge` then combines the reports.
freshdex bench --url "$URLS" --rows 60000000 --shards 8 --process-index "$i" --process-count "$COUNT" --load-only
freshdex bench --url "$URLS" --rows 60000000 --process-index "$i" --process-count "$COUNT" --skip-load \
    --write-rate 250000 --duration 20m --request-timeout 10s --json-file "report-$i.json"
```

### The full peak on 8 nodes

One run of 20 minutes at 60M rows, at `f0352d9`, averaged **249,892 writes/s + 15,001 searches/s**. From 330 s on, `freshdex check` ran beside it on an index of 16 shards.

| | Target | Result |
|---|---|---|
| Refused or failed requests | none | none |
| Write p50; p99, ms | p99 100 | 155; **406**, per window 266-594 |
| Keyword p50; p99, ms | p99 20 | 25; **179**, per window 108-379 |
| Recall@10 of `knn`; near fresh rows | 0.95 | 0.987; 0.972 |
| Busy cores | 40 | 21.8, per window 20.3-23.6 |
| Largest node, GiB | 24 | 22.2-24.0, and **24.8** in one window |
| PUT/s | 1,000 | 856-883 for the 330 s before the checker started, and up to **1,256** with its index |
| Bytes written per byte ingested | 8 | 5.0 |
| Merge lag, s | 120 | 61 |

Of two such runs at `8485d08`, on other machines, one had a write p99 of 639 ms. The other stalled from 810 s on, and ended with 92% of one node's CPU time stolen.

**Highest rate** (at `b10e2bf`): 350,000 writes/s + 21,000 searches/s for 90 s without a refusal, on 27.6 cores, at a write p99 of 627 ms. Offered
400,000 for 60 s, the cluster acknowledges 289,000 on average and **125,000** in the last 10 s. **Fewest nodes** (at `da2b24d`): the disks of 8 are needed for all
standbys. With two shards lacking theirs, 7 held the peak for the 65 s tried. Six held the writes for 90 s but refused some searches, while another cluster was loading on the same hosts.

### A merge stall and failures at the peak

Latencies are cut off at the request timeout of 10 s. They include requests that were sent to the failed node, the probable cause of the single spikes.
The load is the command above with a shorter `--duration`. A freeze suspends the node's process, and a partition cuts its machine off from all others. No run returns to the
service levels, because none holds them, so "recovery" is the return to the earlier latency.

One run at `7074239` froze two nodes and cut two off, for 10 s each. It averaged 249,421 writes/s.

![Writes per second and p99 latency through two freezes and two partitions](full-peak-failovers.svg)

| Fault | Writes pause; target 3 s | Keyword p50 in the worst second; target 250 ms, or 3 s for the coordinator | Recovery; target 15 s |
|---|---|---|---|
| Freeze, twice | 1-2 s; 2-3 s | 43 ms; 70 ms | 3 s; 5 s |
| Partition | 2-3 s | **1.7 s**. `d39394a` removes the probable cause, and was not run at the peak | 5 s |
| Partition of the coordinator | 2 s | 2.1 s | 6 s |

The other faults are from one run of 16 minutes at `f0352d9`, with `freshdex check` beside it. It averaged 236,064 writes/s.

![Writes per second and p99 latency through a merge pause, six failures and a rolling restart](full-peak.svg)

| | Event | Result |
|---|---|---|
| A | Merges paused for 60 s: search p99 within 1.5x, backlog gone in 180 s | Met: keyword p99 was 87-111 ms during the pause and 153 ms before it. The backlog of 49M entries was at 12M within 10 s. In the 90 s after the pause, keyword p99 was 207-315 ms and 88 searches were refused |
| B, C | Freeze; partition | **Most writes were refused for 30-40 s** after each node's return. `7074239` corrects that, as the run above shows |
| D | Power loss of the coordinator | Writes and searches were delayed by about 2 s, and recovered in 6 s. When the node had returned, 214,000 writes were refused within 10 s, probably for the cause of B |
| E | A store process killed, and restarted after 1 s. Its disk kept unsynced data here, unlike in the [30-minute check](history-checker.md#long-runs-before-release-030) | Writes were delayed by up to 1.8 s, and none failed |
| F | A node stopped for 450 of every 500 ms, for 25 s | It was found after 10 s. The cluster acknowledged 223,000-242,000 writes/s, at a p50 of **about 1 s** until the fault ended. Clients kept using that node |
| G | A machine destroyed, and an empty one started 38 s later: serving within 2 minutes | Writes were delayed by 1.5 s. The new node's first shard was open after 84 s, and its second after **169 s**. A shard has 10 GB |
| H | Rolling restart, waiting for green: 14-62 s per node, and the run ended before the eighth | No request was refused or failed. Write p99 was 432-655 ms per window |
| | Memory | **Missed** during recovery: up to 26.4 GiB, of which at most 5.9 GiB anonymous |
| | History checker | No violation in 614,389 operations over 31 minutes, which cover this run and the end of the 20-minute one |

### Scale-out

Each node is offered 31,250 writes/s. CPU per write is all CPU time except the shards' query time, so it includes the standby and the searches'
HTTP and RPC. The rows marked † are single runs of 180 s with version 0.1.0 and default TCP buffers.

| Nodes | Rows | Writes/s + searches/s | Write p50 / p99, ms | Keyword p50 / p99, ms | Busy cores | µs per write | PUT/s | Bytes written per byte | Largest node, GiB | Merge lag, s |
|---|---|---|---|---|---|---|---|---|---|---|
| 2 † | 15M | 62,611 + 3,753 | 96 / 461 | 4 / 69 | 3.2 | 38 | 401 | 4.1 | 21.3 | 51 |
| 4 † | 30M | 124,445 + 7,490 | 128 / 381 | 15 / 107 | 8.8 | 48 | 829 | 4.3 | 22.7 | 57 |
| 8, the 20 minutes above | 60M | 249,892 + 15,001 | 155 / 406 | 25 / 179 | 21.8 | 54 | 856-883 | 5.0 | 24.8 | 61 |
| 16 † | 120M | 499,967 + 15,005 | 332 / 2,179 | 58 / 1,778 | 46.6 | 55 | 1,688 | 3.4 | 21.9 | 66 |
| 32, 70 s at `5a9dcba` | 240M | 1,000,728 + **2,002** | 414 / 758 | 59 / 238 | 52.5 | 44 | 3,408 | 3.5 | 22.0 | 57 |
| 32, 180 s at `0f8cbd1` | 240M | **533,666 + 1,750** | 9,568 / 15,335 | 103 / 11,403 | 40.9 | 63 | 1,985 | 4.8 | 23.8 | 93 |

**The 32 nodes do not hold 1,000,000 writes/s + 15,000 searches/s.** They held the writes in one of six attempts, with few searches, which also makes its CPU
per write incomparable with that of 8 nodes. In the others, one or more machines lost up to 36% of their CPU time or retransmitted thousands of packets a second,
and every write waited for them. At 15,000 searches/s that began within seconds. Those runs precede congestion control and the handling of slow nodes, and were not repeated. The other rows had no refusal.

### Standbys and search throughput

Four nodes with 2M rows in 4 shards and 5,000 writes/s, saturated from 1,024 connections for 20 s, one run each with version 0.1.0. Each of two load generators ran:

```sh
freshdex bench --url "$URLS" --rows 2000000 --shards 4 --replicas "$REPLICAS" --process-index "$i" --process-count 2 \
    --write-rate 5000 --search-rate 160000 --connections 512 --request-timeout 1s --duration 20s
```

| `number_of_replicas` | 0 | 1 | 3 |
|---|---|---|---|
| Searches/s | 34,800 | 38,600 | 53,100 |

### 100 nodes

200,000 rows in 50 shards take 5,000 writes/s and 100 searches/s, while `freshdex check` adds a writer and a reader per node. Then six
nodes, among them the coordinator, are killed and four are frozen, all at once.

```sh
freshdex bench --url "$URLS" --rows 200000 --shards 50 --load-only
freshdex bench --url "$URLS" --rows 200000 --skip-load --write-rate 5000 --search-rate 100 --probe-rate 2 \
    --connections 400 --request-timeout 5s --duration 60s &
freshdex check --url "$URLS" --shards 16 --clients 1 --duration 65s    # both ran for 80 s on separate machines
```

| | One machine, 16 cores and tmpfs, at `d39394a` | 100 machines of 1 core, at `e69e083` |
|---|---|---|
| Time to form the cluster | 0.6 s | 0.3 s from the first node's start to the last one's joining |
| Operations checked; violations | 284,583; 0 | 64,187; 0 |
| Longest delay through the other nodes | writes **3.7 s**, searches **5.4 s**; 2.6 s and 3.1 s with version 0.1.0 on 18 cores | writes about 5 s; searches were overloaded before the failure |
| CPU of the coordinator's process | 0.42 cores | 0.10 cores, but its machine is **saturated** by the tunnel and stolen time |

## Other earlier runs

### One node at 150,000 and 250,000 writes/s

Two series on nearly the same code were worse, and no later change is known to remove their cause. `7074239` missed one window in one run of three
at each rate (184 and 299 ms). On a busier host, `560c075` held 150,000 writes/s in two runs of three and 250,000 in none, one with 16,462 refusals.

### The history checker

In a local run at `7074239`, searches were delayed for over 3 s while only one node was isolated, at the start of a series of faults. The cause is unknown.

In one 30-minute run on commit `9bfc6b5`, one background request was rejected as invalid. Its status was not recorded,
its cause is unknown, and it has not recurred.

## The full peak before hedged reads and fewer commit messages

| 250,000 writes/s + 15,000 searches/s | Target | 20 minutes | 5 minutes |
|---|---|---|---|
| Refused or failed requests | none | none | none |
| Write p50 / p99 / worst window's p99, ms | p99 100 | 145 / **365** / 614 | 140 / **338** / 467 |
| Keyword p50 / p99 / worst window's p99, ms | p99 20 | 15 / **65** / 126 | 16 / **62** / 74 |
| Recall@10 of `knn`; near fresh rows | 0.95 | 0.978; 0.988 | 0.976; 1.0 |
| Busy cores | 12 | **16.7** | **17.1** |
| Table file bytes per write, uploaded + downloaded | 1,600 | **2,141** after the first 10 minutes | **1,835** |
| PUT/s | 1,000 | 844 | 841 |
| Bytes written per byte ingested | 8 | 3.3 | 3.2 |
| Merge lag, s | 120 | 56 | 51 |
| Largest node, GiB; of that anonymous | | 25.7; 4.2 | 25.5; 4.3 |

The long run precedes the health model and the verification of open files. It lost one load generator about two minutes before its end, so its cores and file bytes are from the
first 17.5 minutes, and its client figures from the other five generators. The disks stay within a few GiB of full, which forces earlier merges. After SIGKILL of all nodes,
the cluster is green in 20-24 s.

A still earlier run of 10 minutes refused 9% of its writes, because a standby's machine lost up to 5 of its 8 cores. The health model covers that case, which has been repeated only in the simulation.

| Busy cores in the 5 minutes | |
|---|---|
| Searches on the shards: keyword, `knn`, filter, get | 1.9, 1.7, 0.8, 0.1 |
| The rest of the `http` and `request` threads: parsing, fetches, RPC, TLS, TCP and wake-ups | 5.1 |
| Apply, on both replicas | 2.4 |
| The control loops: commit protocol, WAL, streams and publications | 2.3 |
| Flushes, merges, transfers | 0.9, 0.6, 0.5 |
| The benchmark's exact vector scans | 0.7 |

A write takes 99 ms on average until it is committed, and 50 ms more until all earlier batches are decided and applied on both replicas.
