# Health omitted a flush or merge whose upload kept failing

**Found by** the tester of the rebuild and disk fixes: the store answered each PUT of a table file with 403. After 60 s, health was green, and `_flush` had no response.

**Cause.** `upload_chunk` retries without a limit and returns no error, so the job records no failure.

**Fix.** Each 401 or 403 for a table file counts as a failure of its job, while the upload keeps retrying.

**Open.** A denied PUT of the manifest, and other errors of the store, are not reported this way.

**Test.** `test_health_names_a_flush_whose_upload_is_denied` in `tests/known_issues/test_open_rebuilds_and_disks.py`. `test_health_names_a_flush_whose_manifest_is_denied` is the expected failure.
