# The deletion of a snapshot never returned if the repository denied deletions

- **Found by:** the contracts tester.
- **Symptom:** no response within 150 s.
- **Cause:** the collection repeated its requests without end.
- **Fix:** its requests [time out](snapshot_denied_put_hangs.md), and the error says that the snapshot was deleted. The coordinator [repeats the collection](deleted-snapshot-leaves-files.md).
- **Tests:** `test_deletion_returns_if_the_repository_denies_deletions` in `tests/known_issues/test_snapshot_jobs.py`, and `deletion_returns_and_is_completed_after_the_repository_has_refused_it`.
- **Cost:** none.
