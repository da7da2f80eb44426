# A few errors make a restore from a slow repository start over repeatedly

- **Found by:** the tester of the fixes to logs and backups.
- **Symptom:** Each GET of a table file in the repository takes 24 s, as on a saturated link, and one in ten gets 503 at once. A restore of 100 rows in 8 shards does not serve after 150 s, and health blames the bucket or the credentials. It serves after about 25 s without the 503s, and with them before 77452879. Nothing is lost, but the backup does not restore while this lasts, against SNAP-9. `docs/snapshots.md` lets a request fail only "after 20 s of errors", and these GETs had none.
- **Cause:** 77452879 has caused it. `TimedStore::run_request` cancels a request after 20 s if the store's `failed_requests` has grown meanwhile. All requests to the repository share that counter, so one error of another request or of a hedge cancels every slower transfer, and the next attempt starts it again.
- **Fix:** a request counts only the failures of its own oldest running attempt, and fails when those have spanned 20 s. A failed hedge does not count, because the older attempt can still answer.
- **Rejected:** counting a failure only while no attempt runs. Errors that take longer than the hedge delay always overlap, so a request would wait for 5 minutes.
- **Test:** `tests/known_issues/test_slow_repository.py` was an expected failure.
- **Cost:** none.
