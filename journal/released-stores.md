# Keeping released stores readable

## Problem

Round-trip tests pass when the writer and the reader change together, and such a change makes every existing store
unreadable. Only bytes that an earlier build wrote can show it.

## Options

Only the chosen options were built.

| Question | Choice | Alternative, and why not |
|---|---|---|
| What is committed | One file per object, uploaded by the test | The data directory of `freshdex store`: it would tie the test to that program's format, and not run on MinIO |
| Expected answers | A model of the writes | Recorded responses: they would freeze a wrong answer, and scores that may change |
| A batch without a decision | Write it, then remove the later WAL segments of one shard | A well-timed kill: not repeatable |
| A trained quantizer | A second index with 4,096 two-dimensional points, the training minimum | A flag for a lower minimum: users have no need for it |
| The peer secret | The generator writes an identity of zeros before the node starts | A random one looks like a leaked secret |

The store has 126 objects and about 600 KB, of which 246 KB are the trained vector segment. The shards of `products` are below
the 16 KiB at which payloads are compressed, so only the row records of `grid` cover the symbol table.

## What went wrong

The first model wrote whole vector components as `100`, and `_source` returned `100.0`: a vector is stored as `f32`, not as text.

## Format 4

`version-4-killed` has 225 objects and 336 KB. Its generator checks that a shared log, a pool, history objects, checkpoints and
catalog pages are among them. It waits for the coordinator's garbage collection: a first trial kept 140 replaced states and catalogs.

A history lasts at most 35 days, and a fixture cannot stop the wall clock. The test therefore restores to a time only for 34 days after
the store was written. The snapshot, which is also a restore point plus history objects, is restored at any date.
