# During an upgrade, a node without the store refuses every read and stays ready (open)

- **Found by:** the tester of the fixes to reads and imports. [The confirmation of reads](all-voters-stale-read.md) has caused it.
- **Symptom:** beside nodes of 0.3.0, a new node without a replica lost the store. Each search got 503, while readiness was 200 and health green.
- **Cause:** below version 5, a gateway reads the lease itself, and a GET that never returns counts toward neither.
- **Fix:** none was tried.
- **Test:** `tests/known_issues/test_open_upgrade_readiness.py` is expected to fail.
