# A restore to a time filled the cache

- **Found by:** the operator tester.
- **Symptom:** an index with 4 MiB of files was overwritten 60 times. Its restore filled a cache of 150 MiB and stayed red, and the source's bulks got 429.
- **Cause:** the replay flushed runs and never merged, so it needed the write volume since the restore point.
- **Fix:** after each flush it runs the merges of the policy, rewrites the files that are half dead or more, and removes the replaced ones from the cache. Its jobs reserve their space like an owner's. They run right after a freeze, so no merge drops an entry for an unflushed write.
- **Test:** `test_restore_to_a_time_needs_no_cache_space_for_overwritten_rows` in `tests/known_issues/test_restore_resources.py`.
- **Cost:** a long replay also waits for merges. The store keeps the replaced files until the restore has ended.
