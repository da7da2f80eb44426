# Deleting an index with a history did not cancel its restore

- **Found by:** the snapshots tester.
- **Symptom:** the hidden index went on restoring, and its snapshot could not be deleted.
- **Cause:** a deleted index with a window keeps its owners until they have flushed, also if they have never served.
- **Fix:** the job that retires it reads the manifests. If one is absent or still restoring, no write was ever accepted, so the index is removed with its window. The deletion of the snapshot waits for that.
- **Rejected:** deciding by the catalog's `restore`, which stays set briefly after the first acknowledged writes.
- **Tests:** `test_deletion_of_an_index_with_a_history_cancels_its_restore` in `tests/known_issues/test_snapshot_jobs.py`, and `restore_from_a_lost_repository_fails_and_is_cancelled_by_its_deletion`.
- **Cost:** none. It needs cluster version 5.
