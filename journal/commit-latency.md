# Commit latency on 8 nodes

## Problem

Eight nodes with 8 shards and one standby each missed the acknowledgement p99 of 100 ms even on loopback. The 10 ms WAL interval
and the slowest PUT take 89 ms ([wal-policy](wal-policy.md)), which leaves 11 ms for six network hops and two applies.

## Method

All runs are local: 8 nodes with `--cores 2`, the store and `freshdex bench` share 16 cores of a 32-core VM, with 2M rows and the
reference searches. **The store and the caches are on tmpfs**, because builds shared the disk. Other work ran on the other cores, and
the host stole 0.01 to 2.6 of the 16 cores, which moves the p99 more than any change here. The 103-237 ms that were measured earlier on
one 8-core VM did not recur: with little stolen time, the old version was at 97-100 ms.

Temporary trace records at each stage were joined by commit timestamp. Each stage ends when the **last** shard or replica has passed it.

## Where the milliseconds go

100,000 writes/s, 27 s, one run each, with under 0.05 cores stolen. Means in ms, old → new:

| Stage | All requests | p98 to p99.5 | Above p99.5 |
|---|---|---|---|
| Waiting in the gateway | 0.1 → 0.1 | 0.2 → 0.1 | 1.7 → 0.3 |
| Prepare, until the last stamp | 0.6 → 0.5 | 1.5 → 0.8 | 12.0 → 1.4 |
| WAL interval and PUT, of all batches up to that stamp | 80.2 → 80.1 | 87.4 → 88.1 | 84.7 → 87.8 |
| Votes, decision and watermark | 1.6 → 0.9 | 3.5 → 2.1 | 11.4 → 2.5 |
| Apply on the owners | 1.4 → 1.3 | 2.0 → 1.6 | 3.9 → 2.0 |
| Replication and standby apply, beyond that | 0.4 → 0.4 | 0.9 → 0.5 | 7.1 → 0.8 |
| Report | 0.8 → 0.2 | 0.9 → 0.3 | 1.5 → 0.8 |
| Waiting in the coordinator | 0.7 → 0.0 | 0.8 → 0.0 | 0.7 → 0.0 |
| Publication and acknowledgement | 0.3 → 0.2 | 0.4 → 0.3 | 0.5 → 0.3 |
| **Total in the gateway** | 86.1 → 83.6 | 97.5 → 93.7 | 123.4 → 95.9 |

The gateway's p99 fell from 97.8 to 93.8 ms, and its p99.9 from 136 to 97. Clients saw a p99 of 100.4 and 95.2 ms.

| Messages per second, for 1,000 batches/s | Old | New |
|---|---|---|
| Prepares | 6,965 | 6,974 |
| Votes | 2,881 | 5,921 |
| Decisions | 6,963 | 0 |
| Results | 5,514 | 5,775 |
| Replication with batches; with a watermark only | 1,645; 264 | 869; 15 |
| Reports; publications | 2,119; 3,558 | 2,011; 3,030 |
| All, with pings and subscriptions | 30,927 | 25,612 |

The votes for a node's gateway and for its shard are queued for the same connection in the same poll. Packets were not counted.

## Changes

The gains are from single traced runs, and from the stages that only that change affects.

**Participants share their votes** (`commit/votes.rs`). An owner used to learn each outcome from the batch's gateway, so its watermark
waited for the slowest of 8 gateways and moved in up to 8 steps. Now one message from the slowest shard decides everything that waited
for its segment. The watermark stage lost 0.4-0.7 ms, and replication messages halved. A hop matters more on a network: in the
simulation, with each message delayed by a further 0-10 ms, p50 / p99 fell from 128 / 182 to 118 / 171 ms (24,000 writes, this change
alone). A vote can overtake its prepare, so owners keep such votes.

The cost is quadratic. A lone batch on 8 shards takes 56 vote messages instead of 14 votes and decisions, so a lightly loaded cluster sends
more messages than before, at most 5,600 votes a second between 8 owners. Batches with more than 8 participants still use the gateway's decision.

**A token bucket paces reports and publications** (`control/pacer.rs`). The fixed gap of 0.8 ms, rounded up by Tokio's timer, was
usually started by a message that acknowledged nothing. Both stages together lost 1.3 ms. The coordinator also defers an update for up to
8 ms unless a report can advance the read timestamp. In the simulation with delays, this and the two changes below gained nothing (119 / 176 ms).

**The control loop no longer frees memory** (`Pool::Deallocation`). Two seconds after each manifest, releasing the old snapshots dropped
memtables and unmapped files on the control thread: 11 times for over 2 ms in 27 s, and up to 36 ms. Dropping 10 s of the replication
stream took 2-3 ms more. Each of the 16 replicas stopped all acknowledgements that way. With only the first two changes the p99.9 was
110-131 ms in three runs. This probably also explains the slow iterations that [wal-policy](wal-policy.md) left untraced.

**An apply job reports after its first 128 operations**, then every 512. The first batches of a burst are those around the p99. Apply in
that range fell from 2.4 to 1.6 ms, for about 1,400 more messages a second. With 64 it was 1.7 ms, for 2,400 more.

## Old against new

Local alternating runs of 60 s at 80,000 writes/s + 4,800 searches/s, with a new seed per pair. Old is `66bfcf4`, and new is that commit
with these four changes. Each cell has both 30 s windows. All runs had 824-826 PUT/s, no refusal and no wrong answer.

| Pair | Stolen cores, old / new | Write p50, old | new | Write p99, old | new |
|---|---|---|---|---|---|
| 1 | 2.2 / 1.9 | 93.7, 91.6 | 90.1, 88.1 | **109.6, 111.1** | **104.4, 101.4** |
| 2 | 0.1 / 0.1 | 87.0, 86.5 | 85.0, 85.0 | 96.8, 98.3 | 94.7, 95.7 |
| 3 | 0.1 / 0.2 | 86.5, 87.0 | 84.5, 86.0 | 97.8, **100.4** | 94.2, 97.3 |

The highest rate of the new version, with under 0.1 cores stolen:

| Writes/s | Duration | Write p99 per window | Search p99 | Busy cores of the nodes | Service levels |
|---|---|---|---|---|---|
| **100,000** | 180 s | 96.8-98.8 | 6.2-8.6 | 9.1-9.4 | Met |
| 110,000 | 60 s | 95.2, 95.7 | 5.8, 6.1 | 8.9 | Met |
| 110,000 | 180 s | 96.3-98.8, then **115.7, 101.4** | 6.6-**26.9** | 8.6-10.3 | Missed; the slow window's cause is unknown |
| 120,000 | 60 s | **103.9, 100.9** | 12.7, 10.4 | 10.9 | Missed |
| 140,000 | 60 s | **100.9**, 99.8 | 10.9, 9.7 | 11.3, 10.6 | Missed |

A traced run at 100,000 writes/s with 1.5 cores stolen had a p99 of 116 ms.

## Wrong guesses

- **The gateway's dispatch interval** costs 0.1 ms, and **the WAL timer** is a median of 0.3 ms late. Both are unchanged.
- **A scheduler slice of 0.1 ms** for the control and apply threads, or for the control threads alone, did not shorten their run-queue waits.
- **Bounding an undecided batch by its votes.** A batch cannot commit below any vote, so the watermark could pass its stamp. That took about 0.1
  ms off the watermark stage on loopback, and 1 ms off the mean of 123 in the simulation with delays. It was not kept.
- **Aligning all shards' segments** was rejected on paper: the chance that any PUT is slow stays the same, and so does the p99.

## Open

- What remains above the floor is mostly waiting for a core: a slow PUT wakes 8 control loops and then 16 apply jobs at once. With 0.25 cores
  stolen, the p99 of a wake-up was 0.8 ms for a control thread and 1.6 ms for an apply thread, and each stage waits for the slowest of them.
- **mimalloc's purge stalls writes once a minute.** In both runs of 180 s, three seconds exactly 60 s apart had a p99 of 123-151 ms. One run of
  110 s with `MIMALLOC_PURGE_DELAY=-1` had no second above 106 ms, and windows of 95.7-96.3 ms. Its largest node had 1.21 GiB anonymous, against
  1.18 in the 180 s run. The purge presumably runs on whichever thread frees memory, and now has its own ([threads](threads.md#who-purges)).
- Control iterations of about 8 ms of CPU time remain, about four in 27 s on all nodes together. Their cause was not found.
- `--wal-interval 9ms` should take 1 ms off for 89 more PUT/s, which the limit of 1,000 allows. It was not measured.
- Nothing here was measured on separate machines.
