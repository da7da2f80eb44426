# Cancelling the rebuild that had filled a cache freed nothing

**Found by** the tester of the rebuild and disk fixes: writes still got 429 a minute after `_cancel`.

**Cause.** A shard adopts the schema that retires the pending fields only with a batch, and a full cache refuses writes.

**Fix.** The coordinator commits an empty batch after a task that it supervises has failed or was cancelled.

**Second fix.** If the coordinator changed before that batch, the values stayed until the next write, because only its memory knew that the batch was due. Each coordinator now commits one for every index whose last task was aborted.
That costs such an index one empty batch per election. `tests/known_issues/test_cancelled_rebuild.py` failed before.

**Test.** `test_writes_resume_after_the_cancellation_of_a_rebuild_on_a_full_cache` in `tests/known_issues/test_open_rebuilds_and_disks.py`.
