# A lost replay point keeps `export --skip-red-shards` from saving the intact shards (open)

- **Found by:** the tester of the fixes to takeovers, deletes and scrolls.
- **Symptom:** an index of 3 shards is flushed and idle. Its node is killed and loses its cache, and the store loses the log of shard 0 for good. docs/recovery.md says to "save the other shards with `freshdex export --skip-red-shards`", directly below an example with this very problem, "it is the replay point". The export fails with 503 "index [shop] is recovering", although the other shards are intact and flushed. The manual has no step that opens them. **1be0702e has caused it:** the preceding build exports all 64 rows of those shards after the same restart (2 of 2 runs each). The export also works if shard 0 has lost its table files. 0.3.0 fails too.
- **Cause:** `LogRequirements::read_shard` now takes a log that ends before its replay point for one that needs a repair, so each other takeover "waits for the repair". That widens [the known wait for a marker](skip-red-shards-exports-nothing.md), which began only at the second restart, to the first one. By the code, deleting the marker no longer helps either, because the condition does not depend on it. The wait is right, since a seal would prevent the repair. What is missing is a way to read a waiting shard without sealing it, or for the operator to give up the damaged one.
- **Test:** `test_export_skips_a_shard_with_a_lost_log` in `test_open_replay_point_blocks_export.py`.
- **Why the fix stays:** without it, a repair loses acknowledged writes for good. Here the intact shards' objects remain in the store. Waiting only if the damaged shard has flushed later than this one does not help, because each shard of an idle index flushes at its own timestamp.
