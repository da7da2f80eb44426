# A lost object of a pool lost acknowledged writes silently (partly open)

**Found by** the logs tester and the suspects tester: `lost-seal-of-drained-pool`, `pool-repair-discards-writes`, `pool-restored-oldest-first`, `pool-late-segments-deleted`, `pool-end-loss-ignores-caches`,
`pool-end-loss-tears-bulk` and `pool-newest-object-blames-collected-one`. With 16 indexes the cluster ended green without acknowledged rows. With 15 it did not.

**Cause.** A pool has none of the proofs of a shard's own log: no recorded end, no repair marker, and no offset in the caches.

## New writes

Nodes write no pools. A quiet shard keeps its rare flushes, until its log has 128 segments. That costs up to two PUTs per write to a quiet shard, instead of 40 a second per node.
`quiet_shards_of_many_indexes_write_no_pool_and_flush_rarely` fails with the former setting. Giving new pools all proofs of shard logs would need offsets in caches and streams.

## Pools that 0.3.0 has stored

| Rule | Reproductions |
|---|---|
| A claimant copies its fragments only after it has verified the log with them. A read that takeovers share counts only if a new listing equals it | `pool-repair-discards-writes` |
| A pool that has lost several objects, or may have lost its end, creates `repair-pending` | `pool-restored-oldest-first` |
| If the pool's start is missing, the reason also names the object after the last one, whose writer may have deleted the start | `pool-newest-object-blames-collected-one` |
| The other shards' fragments prove a commit, also after they were copied. An open replica must find its last batches in the log, and a standby with a later batch than the replay is opened again | `pool-end-loss-tears-bulk` |
| The coordinator copies nothing. It drains a pool once its writer has left and no manifest names it, and until then removes the obsolete fragments | `pool-repair-discards-writes`, and a shard whose log refuses PUTs |
| A seal marker records the pool's lowest end, and each manifest the end of its own replay. A fragment beyond both is kept, and its shard is red | `pool-late-segments-deleted`, `lost-seal-of-drained-pool` |

**Wrong guesses.**
- One end per pool, and no seal before the verification. The claimant of another index has lost nothing and seals the pool anyway, where the lost objects were. So a pool's seals only fence its writer, and a shard under repair reads past them.
- Reading the other shards' pools is enough. The copy has no bounds, so the proof vanished in 3 of 4 seeds once the other shard had logged a later segment.
- Keeping every fragment from the replay point on. An idle shard's rows then stayed, although its own log has that segment.

**Model.** An exhaustive model has a stopped writer, two shards, three objects, every subset lost and put back in any order, claimants that crash, and the collector. It has no violation in 2.8M states, and each of eight rules fails without it.
It was written after the code and before its tests ran, and has no running writer; the simulation has one.

**Tests.** `log_pool::repair` and `test_released_pools.py`, in which 0.3.0 runs until the first kill. Each rule has a seeded defect. The original scripts pass in the same way, except for the two under "What stays".
30% of the random seeds end by losing seals, markers, links, pool objects or a whole pool, and put them back in a random order.

**Cost.** A takeover from a pool waits for one more LIST, and no longer reads the pool during its claim. A pool with a gap or without objects needs a confirmation. While a shard is red, the coordinator reads every manifest up to four times a minute.

## What stays

**A write into a drained pool is reported, not replayed.** A node of 0.3.0 acknowledges it, and a later owner may already have written after it. `test_write_into_a_drained_pool_is_replayed` is the expected failure.

**The caches of 0.3.0 cannot prove that a pool has lost a part of a segment** (`pool-end-loss-ignores-caches`). A cache has three kinds of state: table files, which end at the last flush; the `.apply` marker, which is zero between batches;
and the `.position` marker with the process, the epoch and the sequence. All writes to an open segment have one sequence. After one fragment and after twenty, the caches are therefore equal, and so is the store once it has lost nineteen.
They do prove the loss of all fragments of a segment. `test_open_logs_pools.py` shows the rest. A `_flush` before the last node of 0.3.0 stops, or a rolling upgrade, leaves nothing that only a pool has.
