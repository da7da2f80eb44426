# A shard still seals beside a flush that proves a loss, if the flushed shard keeps its replay point (open)

- **Found by:** the tester of the fixes to takeovers, deletes and scrolls.
- **Symptom:** a bulk of 40 rows waits for the log of shard 1 while the flush interval of shard 0 ends. The bulk is acknowledged, and shard 0 flushes it, with the segment of its prepare as the replay point. The node is killed and loses its cache, and the store loses the later segments of both logs. Shard 0 is red with a marker: "another shard has flushed a batch whose outcome this log lacks". Shard 1 seals meanwhile. After all objects are back and the marker is deleted, the index serves 24 of 41 rows, so the bulk is applied in part, and shard 1 is red with segments that were "put back after the log had been sealed". That breaks CORE-1, CORE-2 and STORE-8, and "The takeovers of the index's other shards wait too" in docs/recovery.md. With the cache, the repair restores all 41 rows. No fix has caused it, but **1be0702e does not cover it**. The preceding build and 0.3.0 have it too.
- **Cause:** as in [the lost replay point](seal-ignores-flushed-sibling.md), the takeovers start together, so shard 1 reads its requirements before shard 0 stores its marker. `LogRequirements::read_shard` now repeats one of the checks of `verify_log` for each other shard, that of the replay point. It does not repeat the one for a prepare without an outcome at or below `flushed_through`, and reads only the last segment. Any other reason for which a shard is about to store a marker has the same race: one random run showed it with a shared log whose lost end another shared log proved.
- **Test:** `test_flush_beyond_a_lost_outcome_keeps_a_log_repairable` in `test_open_seal_beside_lost_outcome.py`.
- **Failed attempt:** the fix of the lost replay point repeated one check for the other shards, and each further check would be another case. The missing rule is that no shard seals before every log of the index has been verified. That needs either a barrier between the claimants or a full read of every log by each of them, and the protocol of version 5 was frozen.
