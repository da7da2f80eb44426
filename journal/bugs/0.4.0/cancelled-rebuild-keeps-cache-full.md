# Cancelling the rebuild that had filled a cache freed nothing

**Found by** the tester of the rebuild and disk fixes: writes still got 429 a minute after `_cancel`.

**Cause.** A shard adopts the schema that retires the pending fields only with a batch, and a full cache refuses writes.

**Fix.** The coordinator commits an empty batch after a task that it supervises has failed or was cancelled.

**Open.** If the coordinator changes before that batch, the values stay until the next write or delete.

**Test.** `test_writes_resume_after_the_cancellation_of_a_rebuild_on_a_full_cache` in `tests/known_issues/test_open_rebuilds_and_disks.py`.
