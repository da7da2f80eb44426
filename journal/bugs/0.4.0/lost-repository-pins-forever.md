# A snapshot whose repository was gone could not be deleted

- **Found by:** the snapshots tester.
- **Symptom:** its deletion got 504, that of the repository 400, and its files stayed.
- **Cause:** the deletion listed and opened the repository before it changed the catalog, and the copy [never failed](snapshot_denied_put_hangs.md).
- **Fix:** the name of a running or failed snapshot is resolved in the catalog, and the catalog changes first. The response is still an error if the repository cannot be updated, but the pins are released and the repository can be removed.
- **Tests:** `test_snapshot_whose_bucket_is_lost_releases_its_files` in `tests/known_issues/test_snapshot_jobs.py`, and `snapshot_fails_at_any_step_that_its_repository_refuses`.
- **Cost:** none.
