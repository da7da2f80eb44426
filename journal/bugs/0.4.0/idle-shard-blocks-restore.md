# With one red shard, an idle shard made the whole history unrestorable

- **Found by:** the snapshots tester.
- **Symptom:** a restore to a time that the red shard had flushed got 503.
- **Cause:** every shard had to flush the time, but a flush waits for the index's read timestamp, which a red shard stops.
- **Fix:** if the freeze fails and any shard has flushed the time, no further batch can commit below it. The other owners then store their applied batches up to that time, and extend their last restore point, without a flush. No point is added within such an extension, because it would take the place of a pinned one.
- **Rejected:** assuming that an idle shard has no unflushed writes, which loses them.
- **Tests:** `red_shard_does_not_block_the_times_that_it_has_flushed`, and `test_idle_shard_does_not_block_a_restore_beside_a_red_shard` in `tests/known_issues/test_restores.py`.
- **Cost:** such a restore first waits about 10 s for the freeze to fail. It needs cluster version 5.
