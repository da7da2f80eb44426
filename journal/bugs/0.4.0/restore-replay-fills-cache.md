# A restore to a time fills the cache

- **Found by:** the operator tester.
- **Symptom:** an index with 4 MiB of files was overwritten 60 times. Its restore filled a cache of 150 MiB and stayed red, and the source's bulks got 429.
- **Cause, as read:** `Restore::replay_history` flushes a run per `--memtable-mib` of history, never merges, and checks no free space. It therefore needs the write volume since the restore point instead of the index's size, and placement reserves nothing for it.
- **Open.**
- **Test:** `test_restore_to_a_time_needs_no_cache_space_for_overwritten_rows` in `tests/known_issues/test_open_backups_resources.py`.
