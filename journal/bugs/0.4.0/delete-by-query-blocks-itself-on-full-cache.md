# A delete by query on a full cache blocked its own deletes

**Found by** the tester of the rebuild and disk fixes: the task stopped after 240 of 700 rows, and all writes got 429.

**Cause.** Merges for disk space rewrite files that the task's snapshot keeps, so they consume the reserve and free nothing.

**Open.** It did not repeat in later runs of the script and the test, even on unfixed builds, so no fix is confirmed, and the test is a regular one.
An owner that cannot free space now [accepts deletes](large-bulk-exceeds-cache-forever.md), which by the code lets the task end. The merges still consume the reserve meanwhile.

**Test.** `test_delete_by_query_frees_a_full_cache` in `tests/known_issues/test_open_rebuilds_and_disks.py`.
