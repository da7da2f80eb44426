# A restore and the deletion of its snapshot both succeeded

- **Found by:** the snapshots tester.
- **Symptom:** the new index stayed red.
- **Cause:** the gateway of the deletion looked for restores in its own earlier state, and the coordinator checked neither change.
- **Fix:** the coordinator orders them. It records a deletion in the catalog, refuses that during a restore, and refuses a restore during the deletion. The record is removed later, so a restore also carries the count of finished deletions from before it read the repository, and reads again if that has changed.
- **Tests:** `test_restore_and_deletion_of_its_snapshot_do_not_both_succeed` in `tests/known_issues/test_snapshot_jobs.py`, and `restore_fails_if_its_snapshot_is_deleted_meanwhile`, with the seeded defects `restore-ignores-pending-deletion` and `restore-ignores-finished-deletion`.
- **Cost:** one more catalog write per deletion. It needs cluster version 5.
