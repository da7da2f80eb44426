# A flush and a snapshot never ended while a manifest was missing

- **Found by:** the upgrade tester, as a lead.
- **Symptom:** `_flush` had no response after 100 s. A snapshot waits for the same flush.
- **Cause:** the owner repeats the commit until an operator puts the manifest back, and counted only a denied request as a failure of that job.
- **Fix:** every error of the commit counts. The waiting requests get 429 with the reason after 10 s, and a snapshot fails after two minutes.
- **Test:** `test_flush_and_snapshot_end_if_the_manifest_is_missing` in `tests/known_issues/test_snapshot_jobs.py` failed before the fix.
- **Cost:** none.
