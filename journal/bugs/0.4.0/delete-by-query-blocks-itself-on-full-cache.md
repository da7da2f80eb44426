# A delete by query on a full cache blocked its own deletes

**Found by** the tester of the rebuild and disk fixes: the task stopped after 240 of 700 rows, and all writes got 429.

**Cause.** Merges for disk space rewrite files that the task's snapshot keeps, so they consume the reserve and free nothing.

**Fix.** An owner that cannot free space [accepts deletes](large-bulk-exceeds-cache-forever.md), also the task's. That this ends the stall is inferred: it has not repeated since, but it was rare on unfixed builds too.

**Test.** `deletes_succeed_on_a_full_cache_while_a_snapshot_is_pinned` in the simulation deletes every second row under a pin. It was not seen failing. The tester's test depended on timing.
