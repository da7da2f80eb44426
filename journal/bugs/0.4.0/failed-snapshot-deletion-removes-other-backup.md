# Deleting a failed snapshot deleted another cluster's snapshot of that name

- **Found by:** the operator tester.
- **Symptom:** a snapshot failed before it reached a shared repository, and another cluster then stored one of that name. One `DELETE` removed both.
- **Cause:** the deletion selected every snapshot with the name, from the catalog and the repository.
- **Fix:** a name that the cluster's own catalog has means only that snapshot. A wildcard still selects both. A restore takes the successful one.
- **Test:** `test_failed_snapshots_deletion_keeps_another_clusters_snapshot` in `tests/known_issues/test_restores.py`.
- **Cost:** none.

## A repeated deletion

- **Found by:** the tester of this fix, in the code.
- **Symptom:** the same `DELETE` again, as after a 504, removed the other cluster's snapshot with 200.
- **Cause:** the first one had removed the only record of what the name meant.
- **Fix:** from cluster version 5, the catalog keeps the name and the id of the last 100 snapshots that were deleted while running or failed. For a day, or until the cluster uses the name again, a deletion of that exact name means only that id, and gets 404 if the repository has another one.
- **Rejected:** keeping the name only while the deletion is pending, which is 30 s to 2.5 minutes. An operator repeats the request when the repository is back. A 503, which clients repeat until it deletes.
- **Test:** the same test repeats the request. It failed before the fix.
- **Cost:** during that day, this cluster needs a wildcard to delete the other's snapshot. The 404 says so.

