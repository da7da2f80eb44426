# During an upgrade, a repeated deletion removes another cluster's snapshot

- **Found by:** the tester of the fixes to backups.
- **Symptom:** two clusters share a repository. The first still has a node of 0.3.0, and its snapshot `monday` is running while the repository fails its PUTs. The second stores its own `monday`. Through an upgraded node, the first cluster's `DELETE` gets 504 and leaves that one alone. The same request again gets 200, and the second cluster's restore then gets 404. docs/snapshots.md says "For a day, deleting that name again gets 404", and the changelog says the same. Neither they nor the README name a cluster version, so this breaks SNAP-9. With two upgraded nodes, the snapshot stays. A cluster of 0.3.0 alone was not run.
- **Cause:** no fix has caused it, but 324f1944 does not cover it, as only [its journal entry](failed-snapshot-deletion-removes-other-backup.md) says. Below cluster version 5, `Gateway::delete_snapshots` sends `DeleteSnapshots` instead of `StartDeletion`, which records no `DiscardedSnapshot`.
- **Fix:** the catalog of version 4 has only one record of what a name means: the snapshot's own entry. An upgraded node therefore first marks a running snapshot as failed, which releases its pins. It removes the entry only after the repository has confirmed the deletion and lists no other snapshot of that name. If it lists one, the entry stays, and the request gets 400 "needs cluster version 5".
- **Rejected:** remembering the name in the gateway, because clients repeat a 504 on another node. A `DiscardedSnapshot` in the catalog, which an old coordinator drops.
- **Test:** `test_repeated_deletion_during_upgrade.py` failed before the fix. The rule is a sequence of two existing changes in one request, and has no model.
- **Cost:** below version 5, such a snapshot stays listed as `FAILED` while its repository is unreachable or has another one of that name. Meanwhile its name cannot be reused, and its repository cannot be removed.
- **Remains:** a node of 0.3.0 deletes every snapshot of a name, even at the first request. Below version 5, a name is free after a 200, so a later deletion selects a snapshot that another cluster has started since.
