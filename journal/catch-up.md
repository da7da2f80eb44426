# Catch-up from the store

**Problem.** An owner kept 512 MiB of its stream in memory, 26 s at a shard's share of the peak, and deleted its log after each flush. A standby whose open took longer found
the stream expired and opened again, forever. With release 0.2.0 on one machine (8M rows in one shard, 70 MB/s of writes to 20 large rows), a restarted standby
reopened 7 times in 90 s and never served.

## Options

| Option | Result |
|---|---|
| A longer stream in memory | Not built. Five minutes at the peak are 6 GB per shard |
| Advance the loaded table to the newest manifest before it starts, as the child of a split does | Built. It ends the loop by itself, also beside an owner of 0.2.0: green after 10.5 s in the run above. After a round of 24 s on 15M rows under 62,500 writes/s, the next took 5.9 and 2.3 s. It cannot help a table that has started, or one whose merges have dropped row records meanwhile |
| Replay the log from the store, and install only the newest manifest | In the simulation, a standby that had missed 60 flushes held 37 times its usual memtables, which at real sizes is a second reopen loop |
| Replay, and install checkpoints on the way | Built. After a pause of 30 s at 70 MB/s, the standby read 2.1 GiB and was green after 7.8 s, with at most 704 MiB unflushed in samples of 1 s. The store grew from 4.5 to 6.8 GiB meanwhile |

## Decisions

- **Read only up to the flushed timestamp.** The owner streams everything above it, so the reader never needs the log's end. Each batch below it has its outcome in the shard's own log,
  and no seal can exclude it. That removes every question about tails, seals and other shards.
- **A manifest becomes a checkpoint when it is replaced, and only if a timestamp below its successor is retained.** A healthy shard then sends no further request and keeps no further byte.
  Periodic checkpoints would delay the deletion of every replaced file.
- **The owner derives the retained timestamp from its subscriptions.** A record in the catalog would cost an upload per change, and safety does not need it: a standby checks in the stored manifest
  that its timestamp is retained, and reopens otherwise.
- **Checkpoints are in the `files` directory**, so that collection needs no third LIST.

## A standby that does not gain

At first it slowed no write, and stayed yellow until the load dropped. The alternatives below were rejected by reasoning, and the choices were tested only in the simulation.

| Question | Chosen | Rejected |
|---|---|---|
| What is controlled? | The shard's bytes per second, to 75% of the standby's rate in the last minute | The lag in time. It reacts to pressure only after the lag itself, so the window would close almost fully |
| Who measures? | The owner, from its subscriptions and one sample of its stream offset per second. Its reports already carry a pressure | The coordinator, which knows no offsets |
| A faulty standby | Below half the write rate it exerts no pressure | Throttling to any rate: a standby would then decide the index's availability |
| A standby that is slower for good | After 90 s a node with fewer replicas replaces it. Without one, a minute at full rate alternates with a period of pressure | A move to any node, which balancing would undo. A verdict, which a full-speed load would cause too |

## Wrong guesses

- The age of a checkpoint was first a difference of timestamps. Those jump at an election, which released all checkpoints. It is now measured in steady time.
- A takeover drops the checkpoints if the log lacks flushed batches, because a replay would skip them. The first test for that required a *commit* above the flushed timestamp,
  and a killed owner usually leaves only a prepare: 11 of 12 seeds reopened.
- The seeded defect that skips absent segments passed its test, because the next checkpoint failed to install and the standby reopened. The test now also has gaps after the last checkpoint.
- Pressure first ended once the standby had the batches of the previous sample. It was then still a second behind, fell back, and did not serve within 400 s. Pressure now lasts 10 s longer.

## Bounds and measured times

| The standby | Continues from |
|---|---|
| Has started, or is new to the shard | The table files, which it loads while it downloads those that its cache lacks |
| Lacks at most 512 MiB of writes | Its owner's memory |
| Lacks more | The log in the store. It keeps its table, and the memtables of at most six flushes |

For that, the store keeps a shard's log and replaced files while a standby is behind, and after one has left, for 60 s or until it is replaced. They are kept for at most 15 minutes or 384 flushes,
and up to twice the shard's size or 4 GiB, whichever is more. A standby that is further behind loads the newest files instead, which `standby_reopens_total` counts.
Before the [upgrade](../docs/cluster-changes.md#upgrading) to cluster version 4 is complete, nothing is kept.

If a standby's backlog has not shrunk by a tenth in a minute, the index's writes slow down to three quarters of the standby's rate until it serves, unless that rate is below half the write rate.
After 90 s, a node with fewer replicas replaces a standby that does not gain by itself, at most once per shard in 30 minutes. A standby that must take over while it is behind the last flush loads its table again.

Measured on one machine, with 15M rows without vectors in one shard (8 GiB) under `freshdex bench --write-rate 62500`, with both nodes, the store in tmpfs and the generator on 6 shared cores:
a restarted standby served after 21 and 24 s, and an empty one after 59 s through a link of 250 MB/s, which needs about 35 s for the files. On a more heavily loaded machine, a restart took 39 s and more.
