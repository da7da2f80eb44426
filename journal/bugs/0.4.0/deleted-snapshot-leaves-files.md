# Deleting a running snapshot left its files in the repository

- **Found by:** the snapshots tester.
- **Symptom:** table files, and rarely the entry, remained until another snapshot was deleted.
- **Cause:** the gateway collected before the coordinator had cancelled the copy, and before its PUTs had arrived.
- **Fix:** the deletion stays in the catalog. After 30 s the coordinator removes the entry and collects again, which also completes a deletion whose gateway has failed. It gives up after two minutes of errors. A copy whose entry another cluster has deleted fails, instead of adding it again beside objects that are being collected.
- **Tests:** `test_deleted_running_snapshot_leaves_no_file` in `tests/known_issues/test_snapshot_jobs.py`, and `deleted_running_snapshot_leaves_nothing` with the seeded defect `deletion-collects-only-once`.
- **Cost:** each deletion lists the repository and reads its descriptors twice. It needs cluster version 5. A PUT that arrives over 30 s late stays until the next deletion.
