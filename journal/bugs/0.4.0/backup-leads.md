# Leads about snapshots, exports and upgrades

These complete the table in [tester-leads.md](tester-leads.md#operators-tools). A number is that of the independent tests of 0.3.0. Each trial is one run on real processes, unless it says otherwise.

| Lead | Result |
|---|---|
| snapshots: the rate limits apply to each index or snapshot | So they do, by the code, and docs/snapshots.md says so |
| snapshots: `_cat/recovery` during the copy from a repository | [Fixed](recoveries-omit-restore.md) |
| snapshots: 500 snapshots in the store | [Fixed](store-snapshots-prevent-backups.md) |
| snapshots: 300 small indexes took 36 s | Not run. It concerns only speed |
| snapshots: a `FAILED` snapshot hides another cluster's | [Fixed](failed-snapshot-deletion-removes-other-backup.md) |
| snapshots: a wall clock that is ahead releases histories | [Fixed](clock-ahead-deletes-history.md) |
| snapshots: a `store` snapshot does not check its files | [Fixed](snapshot-reuses-lost-file.md) |
| A version 5 snapshot with a history object, restored by 0.3.0 | The index is red with "encoded operation is malformed", and the request had no response after 60 s. After the upgrade of that cluster, the index had exactly the snapshot's rows. No loss and no wrong answer |
| "Retired history" for a split's parent | No failure in the 24 simulated schedules of `takeover_during_a_split_keeps_the_history_of_the_parent`. Both collectors use `list_retired_paths`, which has [that fix](retired-history.md). It was not shown that a schedule reaches the race |
| upgrade 1: `_flush` with a missing manifest | [Fixed](missing-manifest-blocks-flush.md) |
| upgrade 2: `p STARTED` for a red shard | It shows `INITIALIZING` or `UNASSIGNED` now, by the changelog. Not run again |
| upgrade 3: a missing manifest of an idle shard | Health was red within 30 s |
| upgrade 4: a missing table file at cluster version 3 | As read. docs/cluster-changes.md lists it now |
| upgrade 5: a corrupt table file is not uploaded again | Confirmed: a new standby was not green after 90 s, and health named the file. [Fixed later](corrupt-file-not-uploaded-again.md) |
| upgrade 6: the merge lag of a quiet shard | Confirmed: it reached 285 s with 17 indexes. Whether the alert fires was not run |
| upgrade 7: a closed index cannot be exported | Confirmed, with a 400 that says so. The docs name it now |
| upgrade 8: search pipelines beside an export | docs/recovery.md names them now |
| upgrade 9: a lowered `ignore_above` | Confirmed: the restored row has its source, and does not match the longer value. An import indexes each row by the exported mapping, which the docs say now |
| upgrade 11: 0.1.0 keeps running on a newer store | Not run. A released binary cannot change |
| upgrade 12: a store of dd3df4c matches an added multi-field | Not run, for lack of that binary |

## Slow replays in the simulation

Two of 640 seeds of `copies_hold_under_faults_of_the_repository_and_the_wall_clocks` failed with "a request does not end". Their restores to a time took 50 s and more per shard, against the scenario's timeout of 60 s.
Other shards of the same runs finished after 40-50 s, so they look slow and not stuck. The probable cause is the `freeze_bytes` of 2 KiB, with which a replay flushes and merges at every freeze, one after another. Not fixed.
