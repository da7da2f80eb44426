# Deleting a failed snapshot deleted another cluster's snapshot of that name

- **Found by:** the operator tester.
- **Symptom:** a snapshot failed before it reached a shared repository, and another cluster then stored one of that name. One `DELETE` removed both.
- **Cause:** the deletion selected every snapshot with the name, from the catalog and the repository.
- **Fix:** a name that the cluster's own catalog has means only that snapshot. A wildcard still selects both. A restore takes the successful one.
- **Test:** `test_failed_snapshots_deletion_keeps_another_clusters_snapshot` in `tests/known_issues/test_restores.py`.
- **Cost:** none.
