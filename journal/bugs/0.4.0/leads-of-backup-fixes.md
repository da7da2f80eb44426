# Leads of the tester of the fixes to backups

The build under test is aa877c15. No backup that reported success failed to restore or restored other rows, except the export in `old-export-existing-index` and the snapshot that `repeated-deletion-during-upgrade` deletes.

## What was run

| Check | Count | Result |
|---|---|---|
| Two upgraded clusters and one of 0.3.0 in one repository, with 20 MB of rows each, 503s, lost replies, delays and corrupt GETs | 72 snapshots, 66 deletions, 46 restores | All succeeded, with the right ids |
| Random rebuilds, cancellations, pauses, purges and kills on two nodes; sources and term counts of the index and its restores | 3 runs, 43 purges, 40 restores | Equal |
| The same without a history, with a search of the manifests' files for replaced values after each purge | 6 runs, 85 purges | None found. The build before the fixes failed 3 of 3 runs |
| Steps of the wall clock by 2-600 s, on one or all of 1-3 nodes, under writes | 7 runs, 60 restores to a time | 48 within 0.5 s; 12 got 400, see below |
| One reset of three nodes to 1970, then restores, an export, and restores in new clusters of both releases | 1 run | Right counts. More resets: `backward-steps-overflow-clock` |
| Restores of a history of overwrites on caches of 80-130 MiB | 6 on each build | All served, in 3-10 s |
| `--skip-red-shards` beside a lost manifest, lost files or a damaged restore, with and without a cancelled rebuild; after restores of a `store` snapshot and to a time | 22 exports | Each had the two intact shards |
| Imports of expensive bulks with `--max-errors` on 512 MiB | 4 | No valid row was skipped |
| A manifest that is lost and put back beside a running owner and a standby | 1 | `_flush` got 429 and a restore to a time 503. Writes and an export succeeded, and so did a snapshot after the repair |
| A repeated deletion: plain, after a restart, after a registration, after a refused `PUT`, with the other cluster on 0.3.0 | 5 | 404, and the other snapshot stays. Below version 5: `repeated-deletion-during-upgrade` |

## Seen, without a find

1. A gateway whose clock is 30 s behind refuses the last 30 s as "in the future" (7 of the 400s). The build before the fixes does too.
2. While all clocks stepped by 2 s about once a second, 5 of 10 restores got 400. The build before the fixes refused 1, and had writes 1.1 and 1.3 s late in 2.

## Changed tests

Each is as strict as before.

- `test_resumed_snapshot_keeps_no_corrupt_chunk` has another trigger, because no corrupt chunk is uploaded any more. It still fails on 0.3.0, at the restore.
- `test_late_put_stores_no_corrupt_chunk` fails before the fix. The test of the second pass passes there, and the journal claims no more.
- The expected failure of `test_old_backups.py` whose name a passing test has taken is kept under a new name. No test imported such an export into an existing index.
- By reading: `test_restores.py` and `backup_faults.rs` are stricter. `test_imports.py`, `test_open_backups.py`, `histories.rs`, the three renamed files and both seeded defects check the same.

## Not run

- 0fc2dcde was only read. No defect was found in it.
- Release 0.1.0, and so the upgrade of a store whose object states `dynamic: strict`.
- A stop of the monotonic clock, MinIO, and the export of a damaged clone.
- The empty batch of `retire_aborted_fields` on a closed or blocked index, which by the code is repeated each second while it fails.
