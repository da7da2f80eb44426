# WAL policy

## Problem
A PUT takes 20-80 ms, and the acknowledgement p99 must be at most 100 ms. A segment is durable only when all earlier ones are,
and a batch waits for all of its shards. 100 PUT/s cost about $1,300 a month on S3 Standard.

## Model
With zero CPU time:

| Policy | PUT/s per shard | WAL bytes | p50 / p99 ms, 1 shard | Slowest of 8 shards |
|---|---|---|---|---|
| One PUT at a time | 20 | 1x | 78 / 138 | 115 / 149 |
| Pipelined, every 20 ms | 50 | 1x | 63 / 95 | 84 / 98 |
| Pipelined, every 10 ms | 100 | 1x | 63 / 87 | 80 / 89 |
| The same, each PUT sent twice | 200 | 2x | 50 / 80 | 69 / 85 |
| Each segment repeats what is not yet durable, every 10 ms | 100 | 4.8x | 47 / 78 | 66 / 84 |

## Interval
`scripts/measure-node.sh --rows 500000 --node-flags "--wal-interval 10ms" "wal --write-rate 50000 --duration 25s"`: one node on
8 cores, 2 shards, one run each, with another benchmark on other cores. PUT/s includes table files.

| Interval | Write p50 / p99, ms | PUT/s | Busy cores |
|---|---|---|---|
| 2.5 ms | 76 / 87 | 604 | 1.24 |
| **5 ms** | 76 / 89 | 388 | 1.14 |
| 10 ms | 76 / 94 | 210 | 1.12 |
| 20 ms | 80 / 103 | 112 | 1.07 |

The median hardly moves: a shorter interval waits less for its segment to close, but for the slowest of more PUTs. The p99 is
7-8 ms above the model's for one shard. Load adds to it: at 5 ms it is 93 ms at 150,000 writes/s and 95 ms at 250,000, so 10 ms
would leave almost no margin there (an estimate).

## Hedging
`crates/freshdex-wal/src/store.rs` sends a PUT again after 1.8 times the median latency, about 90 ms. That is beyond the normal
range, so a healthy store sees almost no extra requests. With 1% of PUTs at 0.5-2 s and 150,000 writes/s, two runs gave p50 /
p99 of 86 / 188 and 85 / 204 ms, at 433 PUT/s against 428 without the fault. A slow PUT costs the hedge delay plus a second PUT,
and delays every later segment.

## Duplicated and repeated segments
Commit `1ee94c5` has both, selected by `FRESHDEX_WAL_POLICY`; `3f7bca8` removes them.

- **Duplicated:** two put-if-absent requests for the same key. A refused copy reads the object back. The log is unchanged.
- **Repeated:** an object holds its own segment and every earlier one that is not durable, so any stored object makes all
  earlier segments durable. One seal then no longer ends an epoch, and recovery needs 64 consecutive ones. The prototype has
  that recovery, but it was never run. It also omits a format version, a bound on the repeated bytes, and tests.

One node on 8 cores of an idle machine, 200,000 rows in 2 shards, 150,000 writes/s + 9,000 searches/s. Each row is three
alternating runs of 10 s. PUT/s and bytes include table files; runs this short have few merges.

| Policy | Interval | p50 ms | p99 ms | p50 with 1% slow PUTs | p99 with them | PUT/s | Bytes per byte | CPU µs per write |
|---|---|---|---|---|---|---|---|---|
| **Hedged** | 5 ms | 79, 79, 79 | 92, 92, 92 | 87, 84, 82 | 195, 250, 175 | 427 | 2.2 | 14.4, 13.3, 13.5 |
| Hedged | 10 ms | 80, 80, 79 | 98, 97, 97 | | | 229 | 2.1 | 12.7, 13.6, 12.7 |
| Not hedged | 5 ms | | | 1,311, 1,237, 1,434 | Timeouts at 30 s | 146 | | |
| Duplicated | 5 ms | 74, 74, 73 | 91, 93, 91 | 74, 73, 74 | 93, 90, 91 | 825 | 3.0 | 14.6, 13.6, 14.9 |
| Duplicated | 10 ms | 74, 74, 75 | 94, 95, 101 | 73, 72, 73 | 95, 95, 96 | 430 | 3.0 | 14.0, 14.0, 13.5 |
| Repeated | 10 ms | 65, 66, 64 | 90, 92, 89 | 64, 64, 64 | 90, 90, 90 | 229 | 5.4 | 14.4, 14.6, 13.4 |
| Repeated | 20 ms | 77, 77, 79 | 105, 103, 104 | | | 129 | 3.8 | 13.6, 13.1, 12.8 |

Without hedging, the node acknowledged 107,000 to 122,000 writes/s, and about 290,000 writes of each run were refused.

**Wrong guess:** the model promised 7-9 ms off a healthy store's p99. At equal intervals duplication took off 0-4 ms, and one
run was worse. The model takes the faster of two copies, but that one can lose the store's condition and then needs a GET.

## Choice
Pipelined segments every 5 ms up to 4 shards, rising to 10 ms at 8 shards, which keeps such an index within 800 WAL PUT/s, and
hedging only of slow PUTs. `--wal-interval` overrides the interval.

**Repeated segments are the best on one node**: half the PUTs, 14 ms off the median and no effect of slow PUTs. They lose on
bytes. They add 3.3 per byte ingested to the 5.5 measured at full peak, which exceeds the limit of 8. The objects also grow
when the store slows down, and an older binary would end an epoch at its first gap and lose acknowledged writes.

**Duplication is a switch**, `--duplicate-wal-puts`, for a store with a long tail. As a default it would either double the
PUTs or, at 10 ms, use up the margin of the p99. One seed in eight of the simulation turns it on. Its versions, in local
runs of 10-12 s at 20,000 to 50,000 writes/s on a busy machine:

| Version | Result |
|---|---|
| The slower copy's PUT finishes in the background, but a read-back is cancelled | p99 91 ms, and 95 with slow PUTs, but about 80 closed connections a second (one run each) |
| No read-back; only the creating copy's latency feeds the median | p99 177-188 ms on a **healthy** store, apparently because the hedge delay fell below 80 ms |
| No read-back; both copies feed the median | p99 115-147 ms with slow PUTs, since the slow copy sometimes creates the object |
| PUT and read-back finish in the background; hedged after twice the usual delay | p99 88, 92 and 165 ms with slow PUTs |
| The same, hedged after the usual delay (**chosen**) | p99 91, 96 and 91 ms with slow PUTs, against 199, 180 and 179 in alternating runs without the switch |

There is no log shared by a node's shards.

## Where the milliseconds go
Temporary timestamps in the node and the store, at 2M rows and 150,000 writes/s on an idle machine, three runs of 110 s. The
clients saw a p99 of 94, 94 and 92 ms. The means for the batches around the p99:

| Step | ms |
|---|---|
| Waiting in the gateway for a batch | 0.5-0.6 |
| Waiting for the segment to close, then for the slowest earlier PUT | 82.7-82.8 |
| From the commit to the acknowledgement: apply | 6.4-7.8 |
| Outside the gateway: HTTP, parsing and the generator (the difference of the p99s) | 2-3 |

The second step includes a mean of 0.7 ms that a PUT takes beyond its injected latency, and a median of 0.4 ms of timer
lateness. The store replies a median of 0.1 ms after its deadline; its fsyncs (0.6 and 0.3 ms) overlap the injected latency.
It accepted only 5 connections in each of two runs. So my suspects were wrong, and **the excess over the model is apply**,
presumably because a slow PUT releases the segments behind it in one burst.

## The isolated slow windows
These runs had no slow window, but 17 episodes in which acknowledgements took over 100 ms, at most 146 ms. The ten that I
examined, the largest of each run:

| Episodes | Cause |
|---|---|
| 6 | One PUT took 103-132 ms while the disk was fast. TCP pacing causes such stalls; see [store-backend](store-backend.md). Fixed |
| 3 | One iteration of the control loop took 12-24 ms. Its cause was not traced |
| 1 | The disk stalled all fsyncs for 70 ms |

The control loop's episodes delayed 2 to 39 batches, the others 20 to 104. A failed window needs 1% of some 40,000 requests, so it
takes several episodes or a longer disk stall. That these causes explain the windows of 116-123 ms is an inference.

Reclaiming is not a cause: a pass takes 160-180 ms every 2 s, and in a probe, deleting 1.5 GB or punching holes delayed
another thread's fsync by at most 27 ms, as much as eight parallel large writes did.
