# `export --skip-red-shards` saves nothing of an index that was restored from a damaged snapshot

- **Found by:** the tester of the fixes to scrolls, exports and deleted data.
- **Symptom:** a repository has lost a table file of one of three shards. The restored index is red, and its two intact shards have their rows. `export --skip-red-shards` fails with 503 `timestamp 0.1023 precedes the oldest snapshot 1799576156165211.2`. So it does for a `store` snapshot that has lost one shard's objects. After a restart of the coordinator, it exports the intact shards. That breaks TOOL-7 and docs/import-export.md, which names neither case as a limit.
- **Cause:** an index without a read timestamp is pinned at the start of the coordinator's term (`Gateway::pin_served_shards`). The oldest snapshot of an index that was restored in this term is later. No fix has caused it, but a4edc952 has missed this case. By the code, a clone has it too.
- **Fix:** while the restore is unfinished, the pin is also at or above the start of each exported shard's epoch. The index has had no write, so every later timestamp has the same rows.
- **Test:** `test_export_skips_the_damaged_shard_of_a_restore` in `tests/known_issues/test_damaged_restore_export.py` was an expected failure.
- **Cost:** none.
