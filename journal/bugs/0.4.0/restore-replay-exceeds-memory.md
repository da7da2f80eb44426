# A restore to a time exceeds the node's memory

- **Found by:** the operator tester.
- **Symptom:** 8 MiB of rows in 12 shards were overwritten 130 times within 557 MiB. Their restore took the node above 960 MiB, with `--memory-mib 768`, and again after each restart.
- **Cause, as read:** `Restore::replay_history` flushes only when one shard's memtables reach `--memtable-mib`. All shards of the node replay at once, each with four prefetched history objects, outside the node's memtable budget. No flush precedes the kill, so each restart repeats the replay.
- **Open.**
- **Test:** `test_restore_to_a_time_stays_within_the_memory` in `tests/known_issues/test_open_backups_resources.py`.
