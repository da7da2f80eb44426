# A corrupt manifest or segment raised no alert, and `_cat` called its shard started

- **Found by:** the upgrade tester. Health named the corrupt object, but `freshdex_corrupt_objects_total` stayed 0. `_cat/shards` showed `STARTED`, and `_cat/indices` a row count without the log.
- **Cause:** two callers counted, for table files and the cluster state. `_cat` took any assigned owner for a started one.
- **Fix:** the function that verifies the envelope of every other object counts, so shared logs, pools, checkpoints, histories and snapshot descriptors do too. It has no handle of a node, so the count is per process.
  The owner of a red shard is `INITIALIZING`, or `UNASSIGNED` and without sizes if it has failed.
- **Tests:** `tests/known_issues/test_corrupt_objects.py`.
