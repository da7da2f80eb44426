# A snapshot of an upgraded cluster stopped the backups of a cluster of 0.3.0

- **Found by:** the operator's tools tester.
- **Symptom:** two clusters share a repository, and one of them is at cluster version 5. It stores a snapshot of an index with a Danish field. The next snapshot of the other cluster, which runs 0.3.0, fails after two minutes with `descriptor-... is corrupt: analysis version is 2, expected 1`, and the deletion of one of its own snapshots gets 500. The new snapshot itself still restores. docs/snapshots.md lets several clusters use one repository (SNAP-9), and the changelog names no such incompatibility. With an English field, both requests succeed. It takes both releases, so 0.3.0 alone does not have it.
- **Cause:** a descriptor has the index's definition with analysis version 2 under the unchanged format version 1, and 0.3.0 reads every descriptor for each snapshot and each collection. A `completion` that removes stop words has the same version. It shares its cause with [the restore during an upgrade](restore-during-upgrade.md).
- **Fix:** at cluster version 5, a descriptor has its indexes in `version_5_indexes`, which 0.3.0 ignores. Its `writer_ids` also name the history objects, so that the collector of 0.3.0 keeps them. A higher format version would have stopped that release just the same.
- **Test:** `test_shared_repository_of_two_releases.py`, which also restores the snapshot after a collection by 0.3.0.
- **Cost:** 0.3.0 lists such a snapshot, and its restore gets 404.
