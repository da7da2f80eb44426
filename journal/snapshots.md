# Snapshots, clones and restores

A wrong repricing could not be undone, and a deleted index left the store in 0.4 s. Table files are immutable, so a copy needs only a rule for what stays.

## One mechanism

Everything is *restore index X to timestamp T*: the last restore point at or below T, and the batches after it. A snapshot pins one T, a window retains all from some T on, and a
clone is a snapshot that is restored and deleted. A snapshot's T is a freeze, so the flush usually ends exactly there and nothing is replayed. If a second freeze slips into that flush,
the ordinary replay runs. The flush planner therefore needed no change.

## History objects instead of the retained WAL

| | Retain the WAL (the first design) | Store each flush's committed batches (chosen) |
|---|---|---|
| Objects per shard and hour at the peak (calculated) | 360,000, listed by every collection, each 2 s | 8,600, listed after a release |
| Stored bytes | Twice the writes, because objects repeat segments | Once |
| Extra upload | None | The writes once more |
| A restore must | Follow links, epochs and seals, and decide a deleted index's last batches from all shards' logs | Apply a list |
| Coupling | Each log format must honor retained ranges | None |

The price is that unflushed batches are not in the history. So a deleted index with a window is closed like the parent of a split, and leaves only once its manifests are terminal.
A red shard cannot flush, so its index can be restored only up to its last flush.

## What keeps a shared file

The first design kept a clone's pin until it named no inherited file. That never ends for a vector index, whose quantizer is never rewritten: a restored production index would have kept
the whole deleted source, with its deleted rows. Instead the pin lasts until the clone has manifests, and collectors then read the manifests of the dependents. Inherited files only get
fewer, so the oldest checkpoint suffices: two GETs per dependent shard and pass.

That opens a race: a collector's catalog lacks a clone of a clone, and the intermediate one has released the point meanwhile. `release_version` in the manifest closes it without a clock.

A breadth-first model (one file, 3 indexes, 8 catalog versions, outdated owners and collectors, one manifest read per step) has 25.8M states and no violation. It fails without each of six rules:
the pin of a restore, that pin until the manifests exist, owners knowing a snapshot before its freeze, reading dependents, reading their oldest checkpoint, and `release_version`.
It covers neither windows, splits nor the repository; the simulation does.

## Wrong guesses

- *A manifest that is flushed exactly at T can serve as its own restore point.* A merge replaces it, and its files are collected before the restore has a manifest. The flush's own PUT must list the copy.
- *A later definition always fits earlier data, because schemas only grow.* A rebuild breaks that, so a window keeps the replaced definitions.
- *A freeze has the definition that it was requested with.* It takes the newest one, so a delayed freeze beside a new field gave a snapshot that never opened. The pin now takes
  the definition after the freeze if that has only grown, and otherwise the freeze is repeated. Clones beside new fields and paused nodes stayed red in 2 of 2 runs before, and in 0 of 2 after.
  Delaying the freeze alone does not show it: a write must make the shards adopt the field first, as in `clone_opens_although_a_field_is_added_during_its_freeze`.
- *A wall time needs a sample per minute.* The two clocks differ by a constant between jumps, so one reading per jump suffices.
- *The clock limit bounds the error of a lost reading.* Claims and renewals raise that limit without storing the catalog. In 1 of 200 random seeds, a short term acknowledged a write at a
  timestamp 3.7 s ahead and stored no reading, so a restore lacked the write. Now the read timestamp of an index with a window stays within 0.4 s of what the *durable* readings give for the
  present. Refusing the times before each election would have made exactly the moments of an outage unrestorable. A reading in the claim would be wrong by the duration of that PUT.
- *The cluster clock is never behind.* In 2 of 400 seeds, all monotonic clocks stopped and that reading was lost too, so a restore had a write that was sent later. While an index has a window, each node now adds to its
  cluster clock what its own wall clock gains in one step. Comparing with the catalog's readings instead would let one wrong wall clock advance the cluster clock forever.
- *That rule can start with the durable catalog.* If all clocks stopped while the first index with a history was being created, the coordinator had taken its reading and did not follow its wall clock yet.
  With the next reading lost, a restore had a write that was sent 3 s later. The coordinator now follows from its own decision on, and every node always keeps the wall clock's last offset.
- *An abandoned clone's snapshot expires two minutes after its end.* In 2 of 200 seeds, whose wall clocks are wrong by up to a day, its pin remained. It now also expires if its end is that far in the future.

## Measurements

One run each, at `opt-level = 1` on an overloaded machine: 2 nodes, 200,000 reference rows in 2 shards. Under 3,000 writes/s with a history, a snapshot took 0.94 s and a clone served
after 1.5 s, within the service levels. A restore to a time took 2.2 s. A clone of the merged, idle index (215 MB) caused 149 KB of PUTs in 14 s. Shortly after writes, the cluster
uploaded 21 MB during a clone, probably in merges of runs, which each index does by itself.

## Not done

The history has no limit in bytes. Nobody repairs the objects of a restore point, and an unreadable one stops the collection of its shard's files until it is released.
