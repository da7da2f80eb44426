# A restore to a time ignored the node's memory

- **Found by:** the operator tester.
- **Symptom:** the restore of an index of 8 MiB in 12 shards exceeded `--memory-mib`, again after each restart.
- **Cause:** all shards replayed at once, each up to a full memtable and with four history objects.
- **Fix:** a node replays as many shards as fit in half of its budget for unflushed writes, and at least one. Each flushes at the first logged freeze above its share.
- **Rejected:** freezing at any batch. A freeze resets the limit on amplification, so the replay could accept an operation that the source had refused. One replay therefore needs what one memtable of the source had.
- **Test:** `test_restore_to_a_time_stays_within_the_memory` in `tests/known_issues/test_restore_resources.py`.
- **Cost:** with the default `--memtable-mib`, a node replays one shard per 2.25 GiB of memory at a time, and at most 16.
