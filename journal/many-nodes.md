# Many nodes

## Problem

With G gateways and S owners, every batch took S prepares, and votes, results and, above 8 participants, decisions went between every
gateway and every owner. On virtual machines a packet costs 15-25 µs at each end. On 8 machines the control threads took 2.3 of 17 cores.

Their profile is flat (8 local nodes, 200,000 writes/s): system calls 36%, of which sending is half; copying 6%; zeroing the fresh pages
of the retained stream 6%; TLS 3%; checksums and request signing about 1%. **Wrong guess:** that the WAL's HTTP client was a large part.
The cost follows the number of packets and wake-ups.

## Commit messages

| Change | Why |
|---|---|
| Shared votes do not go to the gateway too | It cannot acknowledge before the results anyway. After 300 ms it asks, which also tells it whether the index has stalled |
| Votes are shared by up to twice as many participants as there are nodes, and at most 32 | Sharing takes S messages per durable segment, and the gateways' path 2 G. The fixed limit of 8 had compared lone batches |
| Results travel with the report and the publication | They are useless before that publication. The coordinator forwards about 8 bytes per write. Over 512 results go directly |
| A publication is sent only if a read timestamp advances, or an idle shard must raise its watermark | A new highest prepare timestamp or settled timestamp used to cause one. On 8 simulated nodes: 896 → 728 |
| One batch per WAL interval above 8 owners | 100 instead of about 250 batches a second per gateway, for up to 10 ms of latency |
| The gateway answers every vote with the outcome, and participants ask each other only after three times their mean commit latency, with backoff | With a fixed 300 ms, a slow cluster sent S² requests every 50 ms |

Rejected on paper:

- **Holding requests until just before the owners close their segments.** Timers have a resolution of 1 ms, so the margin would add over 1 ms
  to the p99. Sending at once within the margin adds nothing, and saves only 11% of the prepares at 312 bulks a second per gateway.
- **Relaying prepares through a few nodes.** It doubles the bytes of the write path, and bytes cause the tail on real links.

## Large clusters at a small load

At 100 bulks of 20 rows a second, 64 nodes with 32 shards took 447 messages per bulk, and 4 nodes 14. A bulk has 15 participants there, and no two batches share a segment, so shared votes took 210.

| Option for the votes | Messages per batch, and per segment under load | Result |
|---|---|---|
| Shared | P², and S² | Kept up to 8 participants, for its one hop |
| Through the gateway | 2 P, and 2 G S | The worst under load |
| The gateway chooses one of the two by its batch rate | The lower | Rejected on paper: it knows only its own rate |
| **The first participant collects them** | 2 P, and 2 S | Chosen. It needs no new message and no agreement, and its failure stops only batches that it is part of anyway |

The collector sends its own vote with the outcome. The other logs then prove a loss of its last segment, and its log proves that for all of them.

Above 8 nodes, a publication goes at once only to the gateways with a newly visible commit and to idle owners, and a path is pinged once in 128 messages, or when a batch is overdue.
Above 64 nodes, connections open on first use. At any size, only connections with recent messages have their TCP counters read. These changes were not measured alone.

In the simulation, 100 writes a second with 11.5 participants on those 64 nodes take these messages each. Version 3 has none of the changes that need version 4.

| | Prepares | Votes | Publications | Reports | Streams | Pings | Lease | Other | All |
|---|---|---|---|---|---|---|---|---|---|
| Version 3 | 11 | 100 | 87 | 49 | 29 | 68 | 13 | 1 | 358 |
| Version 4 | 12 | 22 | 19 | 41 | 27 | 37 | 13 | 3 | 172 |
| One heartbeat, and pings on suspicion | 11 | 21 | 18 | 27 | 21 | 0 | 0 | 3 | 100 |
| With the [epoch query](lost-seals.md) after each PUT | 11 | 22 | 18 | 27 | 21 | 0 | 0 | 26 | 125 |

**Wrong guess:** that fewer pings must delay the diagnosis of a slow node. A median over 1 s needs half a second of slow pings anyway, and four pings that start on a late heartbeat take about as long.

| Change above 8 nodes | Messages saved per write | Why nothing is lost |
|---|---|---|
| Members ping only around one whose grant takes over 40 ms, and while they transfer files or lose packets | 37 | The model gets the same observations. Among 12 simulated nodes, a delayed, lossy or starved node delays others for 1.7-3.1 s |
| The lease's heartbeat travels with the publication, and the grant with the report | 14 | The rules and timeouts are the same. A member now wakes about twice in 100 ms |
| A standby without a read in 5 s reports its progress with heartbeats only | 14 | No write waits for it. Its first read can meet a lag that the routes learn 100 ms later |
| A standby acknowledges under 32 KiB only every 500 ms | 6 | The owner's window is far larger |

Those savings are the differences per kind of message, from one run with all four changes. Deferring the stream's watermarks would save 9 more. It was rejected on paper, because a rare search would then wait for its standby.

### The floor

On real processes and a quiet machine, one run each:

| 100 bulks of 20 rows a second | Messages per bulk | CPU per row, µs | PUT/s | Idle cores |
|---|---|---|---|---|
| 4 nodes, 2 shards | 14 | 160 | 202 | 0.06 |
| 64 nodes, 32 shards, before | 156 | 1,550 | 1,518 | 1.14 |
| The same after the four changes, without the epoch query | 90 | 1,265 | 1,526 | 0.55 |
| With the epoch query, which raises 4 nodes to 17 messages and 165 µs | 120 | 1,310 | 1,522 | 0.57 |
| Also with `--wal-interval 40ms`, at a write p99 of 151 ms instead of 97 | 100 | 1,150 | 789 | |

**The targets of 100 messages and of 3 times the CPU time are below this design's floor.** Twenty rows touch 15 of 32 shards, and 2 of 2. Each participant takes a prepare, a PUT, an epoch query and its answer, a vote, the outcome,
a stream message and a report: 7 messages, or 105 a bulk, of which those of neighboring batches merge a few. The heartbeats add 13. Without its idle share, a participant costs 1.3 ms of CPU time on both clusters, so the CPU time per row
follows the 7.5 times as many participants. Fewer PUTs need a longer `--wal-interval`, which every write waits for. An epoch query by the collector for its whole batch would save 28 messages, and needs a new rule for status requests.

A write to one shard still wakes every other owner of its index, because the read timestamp is one number.

### The collector's model

An explicit-state model has one batch, three participants and a gateway, lost and reordered messages, one takeover, and participants that disagree about whether there is a collector. In 28.7M states, all outcomes agree with the logs,
and status requests decide every durable batch. It finds 8 of 8 seeded defects. Two takeovers exceeded its 4 GiB. It lacks the epoch query and the order of batches, and does not run the product's code.

### Elections

256 nodes that started on one machine kept 30 cores busy and never formed a cluster. A node without a heartbeat pinged all others ten times a second, which takes 32,000 TLS handshakes and a store lookup per pair, and so delayed the coordinator further.
Above 16 nodes, only the voters take part at once. The others draw rounds of 2 s, with three nodes in the first and one more in each further one, so a minority without a voter still claims after the grace.
With 32 processes, a killed coordinator pauses writes for 111-170 ms.

That was not enough for 256 simultaneous starts on one machine: the store's requests time out, and the cause was not isolated. Started 16 at a time, 256 nodes idle on 2.13 cores, and pass the history checker (19,235 operations) while ten are killed.

## Slow owners

The checks of single uploads and of the disk miss an owner whose flushes are slow as a whole. Four processes took 60,000 writes/s in 4 shards with memtables of 16 MiB, on a busy machine, one run each:

| Fault on one owner | Before | With the comparison of flushes |
|---|---|---|
| Its flush threads share a core with 25 busy loops | Never replaced; 1.45M writes refused in 50 s | Replaced after 5.7 s; none refused |
| The process shares a core with 2 loops | Not run | Replaced after 19 s; none refused |
| The same with 8 loops | Not run | Unhealthy after 3 s, for its pings; none refused |
| Its uploads get 55% (before) or 70% of the needed rate | Replaced after 5.9 s; none refused | Replaced after 6.1 s; none refused |

An owner with three unflushed memtables asks up to three other owners of the index for their last flushes. It is blocked if it takes twice as long, both per flush and per byte, twice in a row.

- **Comparing backlogs** was rejected on paper: at the highest write rate, only the slowest of equal owners has one.
- **The first version refused 846,000 writes.** After 30 s, balancing returned the shard to the slow node, whose standby had 12 memtables by then. An exclusion now starts again with each such backlog.
- **It also moved a shard among equal owners**, at 1.7 times the load that the machine could serve. A peer with a backlog of its own is now no evidence.
- An index with one owner has nothing to compare with. The checksums and the installation of an urgent flush still run at idle priority.

## Large machines

One node with 20 cores and 6M rows in 6 shards, on a quiet machine, one run each:

| Offered writes/s + searches/s | Served writes/s | Busy cores | Filter / keyword / `knn`, µs |
|---|---|---|---|
| 500,000 + 30,000 | 481,000 | 17.5 | 313 / 865 / 1,888 |
| 750,000 + 45,000 | 533,000 | 17.9 | 355 / 1,200 / 2,124 |
| 900,000 + 1,000 | 740,000 | 13.9 | |

**The target of 750,000 is missed.** At 17.5 µs a write, those take 13 cores. The first run leaves 9 cores for 30,000 searches, so 45,000 take 13.6, and the sum is 27. One shard of 15M rows answers a search for 122 / 325 / 887 µs,
with which the sum would be about 19. So the target needs one pass over all shards of a node, with shared centroids and a shared threshold. That was not built. The third run is probably limited by the six apply jobs, one per shard.

## Placement

A search asks one replica of every shard, so it asks the fewest nodes if they form groups with the same shards. Balancing by counts alone
scattered the replicas with every new or lost node.

| Option | Result |
|---|---|
| A fixed layout computed from the node list | Moves most shards whenever a node joins |
| Swaps that raise the sum of the squared overlaps | Stops at a ring in which neighbors share two shards |
| **Moves in runs between two nodes, then swaps that raise the sorted overlaps lexicographically** | Doubling the nodes copies each shard once. After 200 random histories, 197 searches ask the minimum and 3 one node more |

The cost: after a loss, one node serves all searches of the lost node's shards, where a ring spread them over two.

**The coordinator as an owner.** Handing over its last shard failed two fault tests: after a slow coordinator's resignation, the handover was a
second pause of writes. It is now only the last choice among equally loaded nodes, and the lease already prefers voters without a shard.

After a restart with empty caches, a standby opened a few round trips before its owner and replaced it. That cost a second download and a later
handover, and failed a test's 15 s. An owner now gets 1 s.

## Many indexes

With 500 indexes of 3 shards, a node of three holds 1,000 replicas. Every event polled all of them, every report and publication named all, and four
tasks per shard looked for a job every 50 ms. Busy cores per node, on a machine at load 60-100, one run each:

| Step | Idle: members; coordinator | 2 rows/s in each index |
|---|---|---|
| A timer per replica, 1 s after 3 s without work; deltas; no planning while nothing changes | 0.07; 0.13 | 1.0-1.1; write p99 3.5 s |
| Backoff from 100 ms to 1.6 s; health and backlog checks skip settled replicas | 0.05; 0.08 | **Collapsed**: a quarter refused, nodes removed |
| Intervals that grow with the unsettled replicas | 0.03; 0.05 | 0.8-0.9; 0.7% refused in 10 minutes. On machines of their own, none |

The collapse sustained itself: slow writes left all replicas unsettled, and their 25 ms timers kept the control thread saturated. The intervals now grow with
the number of unsettled replicas, except for a replica that receives many bytes.

Indexes with data still idled at 0.12-0.16 cores two minutes after 10 minutes of writes. With at most 50 scrubbed files a second it was 0.05-0.07, but after only 30 s of writes,
so the two runs do not isolate that change.

[many-indexes](many-indexes.md) continues this.

## Thirty-two machines

[earlier-measurements](earlier-measurements.md#more-nodes) has the run. The control threads took 8.4 cores for 1,000,000 writes/s, with 66,000 messages a second in the write lane and 30,000 for coordination. That is 8.4 µs per write,
against 9.2 µs on 8 machines before these changes. The changes' CPU time on 8 nodes was not measured: other work made the local runs useless.

One owner's memtables reached 1.2 GiB while its flushes used 0.2 cores and it sent 100-120 MB/s, so its uploads probably limited it. Its searches then took 2.5 times the CPU time.
[Such an owner is now replaced](#slow-owners).

## Zones

A lost zone with the coordinator delayed searches by 1.7-2.0 s in the simulation, because the other node's timeout started with the election. The new coordinator now removes
the nodes of that zone that have not answered its pings: under 1.5 s, as for the coordinator alone. Without the coordinator, writes wait 1.3-1.4 s and searches 36 ms.

## Cluster version

A draining node lowered the cluster size, so the version rose as soon as the last old node had left, even for a plain restart. It now waits for the
node, or 10 minutes. The tests' next version has no format of its own: they cover the handshake, the rise and the refusal, and no gated format.
