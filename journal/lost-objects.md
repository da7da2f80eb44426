# Lost objects and altered bytes

## Problem
Recovery took every absent object for one that was never written. Half a second of 404s opened a shard as empty, a deleted segment
ended the log, and a prefix that was copied under load showed parts of bulks. All were green, and garbage collection then removed the rest.

## Telling a loss from a crash
Up to 64 segments are in flight, so a crash leaves gaps that are harmless. A gap is a loss only if something proves it.

| Proof | Finds | Cost |
|---|---|---|
| The durable end in each segment and seal | Any segment that a later one covers | 8 bytes |
| One more segment after 0.5 s of idleness | The last batch of a quiet shard | At most 2 PUT/s per shard; none under load |
| A segment of a later epoch | A lost seal, or a whole epoch | None |
| The replay point is a prepare's position | A whole log; an older manifest | None |
| `has_manifest` in the cluster state | A whole shard directory | One state change per shard |
| Bounds on the other logs in each segment | The end of one log | 9 bytes per shard and segment |
| Another shard's flushed timestamp | A lost outcome | None |

The last row was not planned. Without it, a log that has the prepare and lacks only the outcome passes the bounds, asks a shard that
has flushed and forgotten the batch, and stays red without a reason.

Three ways for one log to check another were considered, and only the last was built:

| Option | Verdict |
|---|---|
| Ask the other owners | A takeover would wait for every other shard's owner, also across a partial partition, and `inspect` has nobody to ask |
| Read the other logs whole | An estimated 1-2 GB per node at the peak, and no proof is left once they have flushed |
| Each segment ends with the highest committed stamp of every shard | Three requests per shard, shared by a node's takeovers. The last segment is never collected |

A failover to an open replica skips these reads. Above 8 participants the votes are not shared, so a bound is the gateway's `not_before`: a cut
between two batches that were sent within the same few milliseconds can go unnoticed. Logs of version 1 have no bounds, but each commit
timestamp is one shard's stamp, and the decisions in the last 16 segments served instead. **That was too weak:** on one node, shard 0 stamps
first, so no commit timestamp is its own. Without its 20th last segment, a store of three shards opened green with 20 partial bulks. A table of
version 1 now requires, by batch id, every batch that the last 256 segments of another log show as committed.

The state of version 1 has no `has_manifest`, and an index whose whole directory was lost before the upgrade opened empty. The conversion now
sets it unless the index was created in the last second before the final lease renewal. If that is wrong, the red index has never had a row.

Of 16 copies that were made one directory at a time under load, 8 written by each version, all were red and named an object.

A takeover now seals only after its table has opened, so that a missing file leaves the log unsealed too. Garbage collection waits until every
shard of the index has been active, because the repair of a copy can need files that an older manifest does not name.

**A wrong assumption.** The listing shows a later epoch to a paused claimant, and the seeded defect that removes the recheck of the manifest was
no longer caught. The recheck is still needed: a claimant that pauses *between* reading and sealing misses segments that arrive after its listing
and are collected by its successor. A new directed test has that schedule.

## Checksums of uploads
SHA-256 ran at 1.4 GB/s here, which would be over 1 µs per write. CRC-64/NVME is far cheaper, but a store ignores a header that it does not know.
So a node sends an altered body at start, and uses the first of CRC-64/NVME, SHA-256 and a signed payload that the store refuses.

The store's checksum is computed from the cache, so the owner also compares an uploaded file with the CRC-32 of the bytes that it wrote.
A merge verifies its inputs before it decodes them and after it has copied them.
[cache-corruption](cache-corruption.md) covers patches.

All CRC functions together took 0.5% of the CPU samples of two nodes at 40,000 writes/s over 300,000 rows, in one run.

## Store requests
A hedge's 409 counted as the request's answer and cancelled the first attempt, which had caused it. The read-back is now part of each attempt,
and a conflict without a change is no answer. **The first version of this** repeated the PUT when its read-back failed. MinIO closes the
connection after a 412, so each read-back failed, and a start took 1.3 s or more instead of 0.2 s. The read-back now has its own retries.

Recovery lists a log instead of probing 32 sequences per epoch, which adds one round trip to a failover. Requests have a limit per class.
After SIGKILL of all nodes, on a busy machine, with the default store latencies:

| | `9180795` | Now |
|---|---|---|
| 8 shards after 40 short epochs: GETs | 10,165 | 382 |
| The same: seconds until green | 4.6 | 2.5 |
| 180 shards in 20 indexes on 3 nodes, three restarts in a row: seconds until green | 3.8, 18.6, 8.7 | 3.8, 4.5, 4.1 |
| The same: most descriptors of a node | 2,117, 10,478, 8,447 | 576, 594, 509 |
| 180 shards in one index: seconds until green | not run | 5.0, 5.5, 6.3 |
| 1,500 shards in 500 indexes: seconds until green | not run | 9.9 |

The listing and the limits were not measured separately.

## Rules of a repair in detail

While a running shard's manifest is missing or corrupt, its writes wait from the first WAL segment whose PUT meets its own earlier attempt, because only the manifest shows that the owner has not been replaced.

Health's `reasons` name every segment that has replaced a seal, and no node deletes one. The shard stays green only if nothing shows that it lacks acknowledged writes,
because MinIO can also overwrite a seal by an aborted PUT: no later segment shows that this one was durable, the store dates it between 60 s before and 5 s after the
takeover, and the epoch's first seal has no marker `<path>-confirmed`, which an owner stores after 5 s. The same holds while that first seal is in place.
Below cluster version 4, only `inspect` and the owner's log name the segments of a green shard.
If you have put such a segment back, send its writes again. It fences the former owner, so delete it only once that process has ended, and after a `_flush`.

A proven loss in one log also keeps the other shards from sealing theirs, except those that a replica in sync takes over. If a log is sealed without some batches, a standby that has applied them discards its table, and a shard whose log commits one of them [stays red](../docs/recovery.md#a-red-shard) at its takeover.
