# Deleting a failed snapshot deletes another cluster's successful one

- **Found by:** the operator tester.
- **Symptom:** two clusters shared a repository. The first one's snapshot failed before its copy, and the second stored one of the same name. The first cluster's restore got 400, and its `DELETE` erased the second cluster's snapshot too.
- **Cause, as read:** a snapshot takes its name in the repository only when its copy starts. `list_snapshots` merges the catalog's and the repository's entries by id, `restore_snapshot` takes the first with the name, and `delete_snapshots` all of them.
- **Open.**
- **Test:** `test_failed_snapshots_deletion_keeps_another_clusters_snapshot` in `tests/known_issues/test_open_backups.py`.
