# A snapshot never ended if its repository denied PUTs

- **Found by:** the contracts tester.
- **Symptom:** the snapshot stayed `IN_PROGRESS` and kept its pins, with green health.
- **Cause:** the store client repeats every failed attempt, and only one read before the copy had a timeout. A restore from a lost bucket hung in the same way.
- **Fix:** every request to a repository goes through `TimedStore`. It fails after 20 s with failed attempts, or 5 minutes without an answer. A job fails after two minutes without *progress*, which is a new pin or an object that no earlier attempt has read. So transient errors do not fail a long copy, and repeating the same chunks does not keep it alive. `GET` shows the reason also if the repository cannot be listed.
- **Rejected:** a timeout of the whole copy, which has no bound on its size.
- **Tests:** `test_snapshot_fails_if_the_repository_denies_puts` in `tests/known_issues/test_snapshot_jobs.py`; `snapshot_fails_at_any_step_that_its_repository_refuses`, `snapshot_that_makes_progress_outlasts_the_failure_timeout` and `restore_from_a_lost_repository_fails_and_is_cancelled_by_its_deletion` in the simulation.
- **Cost:** one more listing of the snapshot's own directory per attempt.
