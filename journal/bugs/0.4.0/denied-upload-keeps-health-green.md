# Health omitted a flush or merge whose upload kept failing

**Found by** the tester of the rebuild and disk fixes: the store answered each PUT of a table file with 403. After 60 s, health was green, and `_flush` had no response.

**Cause.** `upload_chunk` retries without a limit and returns no error, so the job records no failure.

**Fix.** Each 401 or 403 for a table file counts as a failure of its job, while the upload keeps retrying.

The first fix missed the commit that follows: a denied PUT of the manifest, a checkpoint or a restore point hung `_flush` in the same way. A commit blocks all other jobs, whichever one started it, so it is a job type of its own, which every goal needs.

**Other errors** of the store were [covered later](stuck-flush-keeps-health-green.md).

**Tests.** `FailingJobTest` in `tests/known_issues/test_open_rebuilds_and_disks.py`, and `tests/known_issues/test_denied_commit.py`.
