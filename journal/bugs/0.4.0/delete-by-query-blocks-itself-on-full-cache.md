# A delete by query on a full cache blocked its own deletes

**Found by** the tester of the rebuild and disk fixes: the task stopped after 240 of 700 rows, and all writes got 429.

**Cause.** Merges for disk space rewrite files that the task's snapshot keeps, so they consume the reserve and free nothing.

**Fix.** An owner that cannot free space [accepts deletes](large-bulk-exceeds-cache-forever.md), so the task ends and releases its snapshot. The merges still consume the reserve meanwhile.
The trigger depends on timing: the test has also passed without the fix.

**Test.** `test_delete_by_query_frees_a_full_cache` in `tests/known_issues/test_open_rebuilds_and_disks.py`.
