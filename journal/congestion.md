# Congestion and slow nodes

## Problem

At the full peak, the neighbor of a frozen node took over a second shard and stayed overloaded for four minutes
([cluster-stability](cluster-stability.md)). A machine with 92% of its CPU time stolen stalled all writes and was never removed.

## Reproduction on one machine

Four nodes of 2 cores run in network namespaces, each behind a token bucket of 42 MB/s per direction (`tc tbf`, BBR, the buffer limits of
[earlier-measurements](earlier-measurements.md#several-nodes)). They hold 3M rows and take 60,000 writes/s and 2,000 searches/s, which needs 32-40 MB/s per
node, so a node with two owners cannot carry its load. One node is frozen from 15 s to 25 s. These are single runs, and each row adds to the one above:

| Change | Writes/s after the node's return | Recovery |
|---|---|---|
| None | Almost 0, with three of four links saturated | None in 75 s |
| Hedges limited to 5% of the bytes | 0-43,000 per 5 s | None in 55 s |
| Fewer chunks at once while pings queue for 20 ms | 6,000-55,000 | None in 55 s |
| A smaller write window while they queue for 50 ms; 429 after 3 s in the queue | 42,000-75,000 | The shard returned after 46 s |
| Both targets at 10 ms while a standby waits for its stream; no abort for a prepare in transit | 36,000-79,000 | The shard returned after 8 s; no batch aborted |

Three alternating runs each, as the mean from the return to 45 s later: **506, 739 and 2,762 writes/s before, and 60,150, 60,761 and 60,615 after**
(at `560c075`). The last refusal came 3-7 s after the return, and the backlog was gone after 20 s.

The last two rows each hold two changes, whose gains were not measured separately.

The plan had been to throttle writes for a lagging standby. That was the fourth cause, not the first:

- **Hedging kept the link full.** Every chunk was slow, so every chunk was sent twice. A budget by request count was rejected, because ten chunks
  are 80 MB. Small requests stay exempt, and a request is still repeated after 8 denials, because its connection may be dead.
- **TCP is fair per connection.** BBR gave each flow 150-300 KB in flight. Dozens of PUTs therefore starved the one connection of a stream, which at 50
  ms carried just the write rate and could never catch up. [cluster-stability](cluster-stability.md) had rejected a delay signal as always high. That was
  wrong: its tail is, but the median of 200 ms of pings is not.
- **Questions overtook prepares** that were queued on a congested link, and each refusal sent a whole batch again: up to 11% of the batches.
- **A queue as long as the client's timeout has no goodput.** Writes committed just as their clients gave up. The first version of the shorter timeout
  also refused writes that had waited for an outage; a review found that.

## On separate machines

Eight nodes at the full peak, switching every 30 s, three periods each. Medians over the seconds of a period, in ms:

| Setting | Write p50 | Write p99 | Keyword p50 | Keyword p99 |
|---|---|---|---|---|
| No congestion control | 132-166 | 211-272 | 20-30 | 79-139 |
| **Congestion control** | 135-145 | 233-243 | 20-27 | 99-118 |
| With pauses between writes to a link | 132-147 | 236-286 | 22-27 | 116-148 |
| That, with a chunk target of 8 ms | 128-249 | 213-372 | 21-41 | 97-287 |

So the control costs nothing there while nothing fails, and gains nothing. **Pauses between writes** of a quarter of the queueing delay were meant for the
packet rate of 32 nodes. On 8 they saved about 15% of the packets and no latency, and were removed; commit `15ea905` has them. They were not tried on 32.

Two faults showed only on those machines:

| Symptom | Cause | Change |
|---|---|---|
| After a freeze and after a partition, 14,000-90,000 writes/s for 30-40 s, while the store's traffic was low | The owner sent its 32 MiB window again for each subscription that reported a gap, and for each one of a node that had not rejoined. The simulation counts 19-38 starts instead of 1 or 2. The copies on the real link were inferred, not captured | A stream has an id, and restarts once. Four further faults then cost 3-6 s each |
| A partition delayed searches by 2 s | In the simulation, an owner's last reports arrive and its last batches do not. The standby can never reach that watermark and is dropped. That this caused the real delay is inferred | Lag counts only while the best replica reports: 1.1 s became under 250 ms in the simulation. Not run at the peak |

The first is probably also why the standbys of the original failure reopened three times. The local runs above recovered despite it.

## Slow nodes

The [health model](health-model.md) has since replaced this detector.

| Signal | Verdict |
|---|---|
| Watermark lag per owner | Useless: every batch spans all shards, so one slow owner holds all watermarks |
| Which participant gateways wait for | Under overload it blames the weakest node, whose shard then overloads a neighbor. Not built |
| A node's own ping delay | A process that runs in slices sends a ping and reads the pong in one slice. Not built |
| **Two peers find it three times slower than every other, or its standby applies faster than it** | Built. Congestion control first removes the delay that load causes |

There is one straggler at most, for 30 s after its last slow moment, so a neighbor that the move overloads cannot pass the load around the ring.
Local single runs at 30,000 writes/s, with clients on the other three nodes, before a straggler was also excluded from the read timestamp:

| Fault | Moved after | Write p50, ms, before and after the move |
|---|---|---|
| Stopped for 460 of every 500 ms | 4 s | 794, then 87-100 |
| The same on the coordinator | 10 s, after a removal and a return | 1,400, then 84-87 |
| Link limited to 2 MB/s | 4 s | 2,080, then 78-80 |
| 12 busy loops on each of its cores | Not moved | 117-127 |

At the full peak, a node with that duty cycle was found after 10 s, but the write p50 stayed near 1 s for the 25 s of the fault. The generator kept sending an eighth
of its requests to that node, and a slow gateway's late prepares hold every watermark back. That explanation was not tested.

## Found in review

A second engineer read the changes above afterward. Each fix has a test; none was measured on a cluster.

- **Excluding a standby also removed its back-pressure.** A straggler's standby keeps applying batches, and frees memtables only after it has
  downloaded a manifest's files. If the downloads fail or stay behind, its memory has no bound. Applying its pressure again would let it stop all
  writes, and pausing its stream would only move the bytes to the owner. It is now reopened at 64 full memtables. The limit of 12, at which
  writes stop, would also reopen standbys that catch up normally. The test's first version filled the caches and made 1,600 tiny files,
  so opening any standby took 16 s and exceeded its timeout; it now gives every node every shard instead.
- **A second slow member ended the straggler's probation**, because evidence counted only while exactly one member was slow. That rule
  now applies only to finding a straggler.
- **Polling for a chunk that was not uploaded yet earned hedge budget**: 5% of 8 MiB for each 404. A GET now earns it for the bytes received.
- Left: a lease record above 8 KiB, estimated at 60 shards or more, needs hedge budget like any other PUT.

## Open

- **Offered 400,000 writes/s, the eight nodes fell to 125,000** within a minute. One node's HTTP threads were saturated and a standby's memtables grew.
- **Searches that saturate a link queue for up to 10 s** before they are refused, because a read leaves the window after 1 s. Throughput holds: about 3,300 of
  10,000 offered a second on links of 15 MB/s, and 4,000 before these changes, in one run each.
- An empty machine needed 84 s for its first shard, against 58-65 s before. Its download now yields too, which may be the reason.
- A download keeps its permits while the previous chunk is written, which delays the node's other downloads when the limit is 1.
- A lasting rise of the round trip by 100 ms counts as congestion for about four minutes.
- **A slow coordinator's probation can end when it resigns.** It resigns without waiting for its shards to move, but its successor continues the probation only
  if it owns none. Seen in a 30-minute check with one node dead and one draining: the slow node took over four shards, and was found again after 3.8 s.
  The cause is from reading the code. Storing the straggler in the lease record would cover this and a coordinator's failure, but changes a stored format.
