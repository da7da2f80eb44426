# During an upgrade, a repeated deletion removes another cluster's snapshot (open)

- **Found by:** the tester of the fixes to backups.
- **Symptom:** two clusters share a repository. The first still has a node of 0.3.0, and its snapshot `monday` is running while the repository fails its PUTs. The second stores its own `monday`. Through an upgraded node, the first cluster's `DELETE` gets 504 and leaves that one alone. The same request again gets 200, and the second cluster's restore then gets 404. docs/snapshots.md says "For a day, deleting that name again gets 404", and the changelog says the same. Neither they nor the README name a cluster version, so this breaks SNAP-9. With two upgraded nodes, the snapshot stays. A cluster of 0.3.0 alone was not run.
- **Cause:** no fix has caused it, but 324f1944 does not cover it, as only [its journal entry](failed-snapshot-deletion-removes-other-backup.md) says. Below cluster version 5, `Gateway::delete_snapshots` sends `DeleteSnapshots` instead of `StartDeletion`, which records no `DiscardedSnapshot`.
- **Test:** `test_repeated_deletion_keeps_the_other_snapshot_during_an_upgrade` in `test_open_repeated_deletion_during_upgrade.py`. The same steps pass at cluster version 5.
