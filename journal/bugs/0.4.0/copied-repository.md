# Deleting a snapshot also deleted its copy in another repository

- **Found by:** the tester of the fixes to logs and backups.
- **Symptom:** An operator copied the objects of repository `old` to `new`, registered both, deleted `old/monday`, and created `new/tuesday` within 30 s. `new/monday` was then gone too. In those 30 s, a restore of `new/monday` got 404. It broke SNAP-9.
- **Cause:** a regression of 77452879; no release has it. Pending deletions were compared by snapshot id, and a copied repository has the same ids.
- **Fix:** `catalog/retention.rs` compares the repository's URL too, wherever it matches an id: for pending deletions, for unfinished restores, and for the running or failed snapshots that a deletion removes from the catalog.
- **Tests:** `tests/known_issues/test_copied_repository.py`, for the pending deletions. The other two comparisons have no test with a copied repository.
- **Cost:** none.
