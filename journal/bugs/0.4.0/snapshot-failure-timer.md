# Two brief errors that were two minutes apart failed a long snapshot

- **Found by:** the operator tester.
- **Symptom:** the snapshot was `FAILED` at the second error, without another attempt.
- **Cause:** only a successful attempt reset the timer.
- **Fix:** [progress](snapshot_denied_put_hangs.md) resets it. That first fix also timed out requests to the cluster's own store, so an outage of it would have failed the snapshot. Those requests now wait, and an error other than a repository's timeout must repeat five times.
- **Tests:** `tests/known_issues/test_snapshot_failure_timer.py`, and `snapshot_that_makes_progress_outlasts_the_failure_timeout`.
- **Cost:** none.
