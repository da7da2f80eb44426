# A delete by query on a full cache blocked its own deletes

**Found by** the tester of the rebuild and disk fixes: the task stopped after 240 of 700 rows, and all writes got 429.

**Cause.** Merges for disk space rewrite files that the task's snapshot keeps, so they consume the reserve and free nothing.

**Open.** It did not repeat in later runs of the script and the test, even on unfixed builds, so no fix is confirmed. Deletes are now accepted on a full cache, which may end the stall.

**Test.** None. The tester's test depended on timing, and passed with and without the fixes.
