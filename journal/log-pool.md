# The pool

**It is off since release 0.4.0**, and no option turns it on. Testers showed five cases in which a lost pool object, or its repair, ended green without acknowledged rows
([the bugs](bugs/0.4.0/pools-lose-writes.md)). Nodes still read the pools that 0.3.0 has stored, and tests use the writer to create such pools.

**Problem.** With 500 Zipf writes/s over 1,000 indexes, three nodes sent 1,000 PUTs and 260 LISTs a second: a segment and its witness per write, and a flush per shard and 10 s.
The floor is one PUT per node and interval, which is 120 a second at 25 ms, and 7 for the lease.

## Options

| Option | Verdict |
|---|---|
| The [shared log](shared-logs.md) with optional sections | Every reader would search a foreign log: up to 12,000 objects in a failover. A red shard retains other indexes' rows, and a deleted index leaves its own in them |
| Manifests that name ranges of a node's log | The same, and each move needs an epoch |
| **The pool as a redo buffer for each shard's open segment** | Built. A takeover copies it to the shard's own log, so catch-up, splits, collection and repair see ordinary segments |

## Decisions

- **The manifest names the pool, not a link.** A claimant writes four seals at once, and one would take the open segment's position before it has read the link. A conditional PUT orders the join and the claim.
  The log names the pool too, or an older manifest would silently drop its records.
- **A shard joins with a flush**, which costs no request. After a takeover, it uses its own log for up to 10 s.
- **Old open segments are logged again after 192 objects**, so a takeover reads one listing and two rounds of GETs. Closing them instead would cost a PUT per shard and 5 s.
- **A seal ends the pool and no epoch.** The other shards' PUTs compete with a claimant's for the same position, and either content has all voted records. So a claimant need not wait for the writer.
- **The coordinator drains a pool that has no writer.** Otherwise a shard that stays red would retain it.
- **No object repeats a segment with fragments.** A claimant's shorter copy would hide the repetition.

An exhaustive model has one shard with two segments, two pools of up to five objects, seals at any position, trimming, a claimant and a drain. In 5.3M states a replay has every voted record, and each of nine rules fails without it.
It has no lost objects, and no repetition within the pool.

A second model combines the pool with a link, sections, flushes, delayed deletes, a claimant that starts at a standby's position, late copies of fragments and a standby that catches up.
It has up to five positions and two pool objects. In 29M states a replay has every voted record, and each of seven rules fails without it, among them the three under "What failed".

## Result

`scripts/measure_scale.py indexes BINARY --indexes 1000 --rate 500 --load-seconds 620`, three nodes, one run on an overloaded machine:

| Per second | Before | Mean of 620 s | Between flushes | Idle |
|---|---|---|---|---|
| PUTs, the lease's 7 included | 1,000 | 160 | 126 | 7 |
| LISTs | 260 | 18 | 0 | 0 |

The write p50 / p99 was 72 / 195 ms, and 7 of 310,000 writes failed, for a reason that was not recorded.

Each commit still costs two LISTs. Without them, an owner would have to remember its garbage, and would find no late PUT, lost file or lost seal at a flush. They are a tenth of the requests, and the target of 200 holds with them.

## What failed

- The pool and the shared log were model-checked apart. A shard that left a shared log and pooled its next segment had a link as its last object, so a standby that started at that segment took it for a section.
  It stored the fragments in the shared log, and the index stayed red. An independent history check found that. A segment is now pooled only after one in the shard's own directory.
- The model never collected the shard's own log. A claimant's copy of the fragments fences like a seal, but is deleted after a flush, and a paused owner's PUT then succeeded.
  One of about 2,500 random seeds lost a write that way, with a stopped clock. The owner now reads the manifest after storing such a segment.
- Every reader assumed that a position has one content for ever. A pooled one has two, and after its collection a late PUT can store the other. A standby whose log expired during its read could apply that.
  Only the combined model showed it. The standby now reads the manifest again before it applies what it has read, once for up to 16 MiB.
- The coordinator drains a running node's pool only once that has a successor. A node with too few indexes left started none, and its sealed pool stayed. One of about 550 random seeds found that.
- The first failovers took 2.7-8 s. All takeovers waited for the pool's read, which ran on the transfer thread behind the opening of 330 new standbys. See [many-indexes.md](many-indexes.md).

## Open

- A takeover without a handover seals the pool of a running owner, whose other shards then each store a segment and flush once.
