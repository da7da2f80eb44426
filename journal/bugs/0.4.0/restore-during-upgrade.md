# A restore during an upgrade made the catalog unreadable for the old nodes

- **Found by:** the operator's tools tester.
- **Symptom:** a cluster at version 5 stores a snapshot of an index with a Danish field. A second cluster, which is still at version 4 and has an upgraded coordinator, restores it from the shared repository. From then on its nodes of 0.3.0 log `catalogs/... is corrupt: analysis version is 2, expected 1`, and take no write to any index. With three nodes, the restore got 200, both old nodes left the cluster, and their searches of an unrelated index got 503 for the remaining 100 s of the run. In other runs, with two or three nodes, the restore got 504 and writes through an old node failed too. That breaks OPS-8 and "its nodes write and send nothing of a later version" in docs/cluster-changes.md, since the stored catalog is no longer one that 0.3.0 reads. After the upgraded node was taken back to 0.3.0, no node took a write until all were upgraded; no row was lost. Deleting the restored index through the upgraded node brings the old nodes back. Under an old coordinator, the restore only gets 504 "a message between nodes was lost", as does that of a `completion` with stop words. With an English field, the old nodes keep serving. It takes both releases, so 0.3.0 alone does not have it.
- **Cause:** `Gateway::restore_from_repository` and `Coordinator::restore_indexes` copy the snapshot's definition into the catalog without comparing it with the cluster version, and a descriptor does not record the version that wrote it. Only the creation of an index and a change of its mapping check for version 5 before they raise the analysis version. By the code, a snapshot's history objects can also have operations and steps of version 5.
- **Fix:** a descriptor records the cluster version of its writer, and a restore below that version gets 400. A node of 0.3.0 [finds no index](shared-repository-of-two-releases.md) in such a descriptor. A list of the features of version 5 was rejected, because histories and table files would need one too.
- **Test:** `test_restore_during_upgrade.py`. The tester's version of it failed before.
- **Cost:** no snapshot of a cluster at version 5 restores at version 4, not even one that happened to be readable.
