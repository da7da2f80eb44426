# Row directory and apply path

## Problem
One thread per shard applies about 62,500 writes a second to 7.5M rows, while queries read snapshots up to 2 s old and
may run for 100 ms. The budget is about 1 µs for a price patch and 3 µs for a description patch.

All figures are thread CPU times from `cargo run --release -p freshdex-shard --example write_mix`, with batches of 25
and files on tmpfs. The 32-core EPYC VM was shared, at load averages of 20-60: two runs of one binary differed by up to
50%, so only differences that repeated are called gains. Hardware counters were not available.

## Design
- **Columns are overwritten in place, with undo records.** Copy-on-write chunks would copy a page per write under
  uniform keys, and version chains would take scans off memory speed. Neither was built. One word per 64 rows says
  whether the block changed after the snapshot, so a read of an unchanged block touches no undo state.
- **Reclamation follows commit points.** Memory that batch n unlinks is freed when no earlier point is held. Keys, keyword
  values, value lists, hash tables and undo chunks all use this one rule, so readers pin nothing per access. The only
  lock that readers share with the writer covers two binary searches: `get_snapshot` takes 0.06 µs uncontended.
- **The apply path writes no row record.** It appends a row id and a version. The flush builds the records from the
  commit point of the freeze, once per changed row, off the writer thread.
- **Canonical attribute values are not stored twice.** An integer price is read back from its column. A mapped stored
  member is alone in its group (up to eight), so `change_note` is replaced without a read.
- **Row ids are the lowest free id**, a function of the content alone, so a replica that opens any manifest agrees with
  one that applied everything. A remembered delete keeps its row. It expires by commit timestamp, two per operation,
  and the expiry takes a version, so `_seq_no` has gaps.
- **The key table is 256 tables** that are rebuilt independently, so growth never rehashes all keys at once.
- **Restored cells are cached per commit point** beyond six undo records. The hottest key takes about 3% of the writes,
  and each of its thousands of dead index entries would walk the same chain. This was reasoned, not measured alone.

## Changes, each by itself
| Change | Measured on | Before | After |
|---|---|---|---|
| Start each column at another cache-line offset | flush, µs per price patch, 4 pairs on one core each | 1.20, 1.08, 1.36, 1.10 | 0.87, 0.86, 1.13, 0.86 |
| the same | apply | 1.02, 0.95, 1.31, 0.92 | 1.05, 0.93, 1.21, 0.89 (no gain) |
| Prefetch keyword values for row records | flush, one pair | 1.45 | 0.95 |
| Prefetch undo records ahead of a scan | range scan of 1.5M prices, ms, one pair | 1.65 | 1.01 |
| Reuse dead-fraction samples until the next flush, and prefetch them | planning, µs per write | 0.022 | 0.006 |
| Prefetch keyword lookups at open | 1M rows, s, two runs | 1.25, 1.66 | 1.19, 1.18 |
| `MIMALLOC_PURGE_DELAY=-1` | longest batch, ms, three runs | 9.8, 8.9, 9.8 | 0.70, 0.67, 0.71 |
| the same | apply, µs | 1.57, 1.27, 1.82 | 1.38, 1.10, 1.30 |

Huge-page alignment had put the 14 cells of one row into one cache set. The long batches were not the hash table or the
freeze (at most 0.2 ms), as first guessed: they disappear when the allocator stops returning freed memory to the kernel.
The price is that the heap stays at its peak: 553 instead of 307 bytes per row at 2M rows.

Unmapping a deleted 256 MiB file took up to 500 ms of CPU in whichever thread dropped the last reference. The node's file
cache therefore unmaps on another thread.

## What failed
- Prefetching a row's cells three operations ahead instead of for the whole window of 32: 1.02, 1.53, 1.04 and 1.40 µs
  against 0.92, 1.44, 0.98 and 1.35. The guess was that the CPU drops prefetches when hundreds are outstanding. Reverted.
- Software prefetch of the scanned column: 2.98 and 2.67 ms against 2.77 and 2.72 for 4M rows. Reverted.
- With 2,000 rows, all in cache, the median batch still costs 0.6 µs per price patch. Apply is now mostly instructions,
  not misses. A separate path for scalar patches might save 0.2 µs (an estimate); it was not built.

## Result
Reference mix at 62,500 writes per simulated second, allocator purging off, single runs, µs per write:

| | 2M rows | 7.5M rows |
|---|---|---|
| Apply, with text analysis and vector cell assignment | 3.3 | 4.2 |
| Flush | 1.2 | 1.5 |
| Merges of the text index | 0.9 | 1.3 |
| All other merges | 0.7 | 0.9 |
| Planning, mapping and unmapping files | 0.6 | 0.9 |
| **Total** | **6.7** | **8.9** |
| Batch p99.9 / maximum, ms | 0.43 / 1.6 | 0.42 / 1.8 |
| Open, s (before the keyword prefetch) | 4.3 | 17.2 |

At 1M rows, a price patch costs 0.9-1.1 µs to apply and 2.1-2.5 µs in total, and a description patch 3.7 µs to apply.
The directory takes about 170 bytes per row. During the initial load, single batches took up to 77 ms; the cause was not
isolated.

## Opening on several threads

Opening took 13 to 15 s of one thread at 7.5M rows, and a failover to a replica that is not open waits for it.

The old code replayed each record through the writer's staging. `directory/loader.rs` stores whole blocks straight into the
columns, and threads take ranges of 4,096 rows. They look keywords up without a lock, as readers do. The key table, new keywords and
reference counts change under one lock, once per range. The cluster runs the ranges as jobs of the injected runtime, so the
simulation stays deterministic. The jobs also left the idle scheduling class, where a loaded node gave them what remained.

| One table of 7.5M rows on tmpfs, shared VM, one run each | Seconds |
|---|---|
| Before | 15.0 |
| Blocks instead of staging, and a key table of its final size; one thread | 12.2 |
| Four threads | 4.3, of which 1.4 map the files in 4 KiB pages and locate the records |

`scripts/measure-restart.sh` times a node on 8 cores of an idle machine, from its start until it counts 7.5M rows. Three alternating
runs took 10.8, 10.0 and 9.9 s at `982efbb`, and **3.8, 3.5 and 3.5 s** afterward. With 100,000 rows it takes 2.2 s on the shared VM,
most of it for the election.

**Wrong guess:** that the staging was the cost. A fifth to a third of the samples is the kernel zeroing the directory's pages, and most
of the remainder waits for memory. The gain is nearly all from the threads. Keywords that are unique per row are still inserted serially.

## A second pass over apply, flush and merge

| Change | Measured on | Before | After |
|---|---|---|---|
| Integers and lone stored members bypass coercion and group rewriting (`write/direct.rs`) | apply, µs per price patch, 1M rows, simultaneous local runs | 1.47, 1.33 | 1.29 |
| Row records are built in row order, with inlined varints | flush, the same runs | 0.91, 0.84 | 0.75 |
| A merge maps and copies postings in batches, in three loops | a text segment of 650 MB, s, three alternating local runs | 1.59, 1.37, 1.35 | 1.43, 1.05, 1.30 |

On 8 cores of an idle machine, in three alternating runs of 50 s, `attributes` with 4 shards at 200,000 writes/s went from 6.4, 6.1 and
6.0 µs a patch at `982efbb` to 5.7, 5.8 and 5.7. That includes a new HTTP layer. **On the reference mix, apply did not improve:** it is
about 3.7 µs a write in both versions.

Its profile is flat. The largest items are prefetch instructions that stall, in the row directory (15% of the apply threads' samples) and in
the text memtable (6%). The probable cause is page walks under nested paging: a price patch touches 13 cache lines in as many arrays.
Interleaving the columns that no query scans would save two of them, and was not built.

Two attempts failed:

- Only 42% of the allocator's arenas were in huge pages. `MIMALLOC_ALLOW_THP=2`, which purges 2 MiB at a time, did not raise that, and
  CPU per write was the same: 18.7 and 19.4 µs against 19.8, in simultaneous runs.
- Mapping a posting list's ordinals in a separate loop, without batches, gained nothing.

## Memory safety by construction

Several safe functions could free memory that a reader still used, or follow a wild address, if their caller broke a rule that only a
comment stated. No caller did.

| Precondition | Now |
|---|---|
| A view's commit point belongs to its directory | A commit point owns its directory and creates the view |
| No commit point precedes the batch passed to `reclaim_garbage` | The writer keeps a clone of each point and finds the oldest itself |
| A staged change is committed, and to the row that it was staged for | The old value is retired by the store that unlinks it |
| `stage_bits` names neither the state nor an address column | Asserted in release builds too |
| Versions ascend, so that an undo chain ends in time | Asserted. A row record above the manifest's flushed version is an error at open; it used to dereference null at the first read |
| `Column::store_bits`, the writer's view, dictionary readers and table rebuilds | `unsafe fn` with a contract, private to the module |

**Loom, not shuttle,** because shuttle treats every atomic access as sequentially consistent. A Cargo feature selects it instead of
`--cfg loom`, which would rebuild every dependency. The 13 models run the real structures in 0.5 s. Of ten orderings that were weakened to
`Relaxed` one at a time, nine failed a model, and so did reclaiming one batch early. The tenth, the store of a hash slot, is redundant: every
candidate is confirmed through an acquire load of its key. Loom does not see the vector loads in assembly, or the inside of `ArcSwap`.
