# A fold during a rebuild dropped rows from the sort index

**Found by** the writes tester. After a rebuild of a sort field, folded rows were missing from filters until the next write, and permanently after a restart.

**Cause.** Each kind of step had to append its queued index entries, and the fold did not. A flush then stored the stamps without the entries.

**Fix.** `apply_maintenance` appends them after every step. No result or version changes, so there is no gate.

**Test.** `rebuild::effects::fold_during_a_rebuild_stores_its_entries_of_the_pending_sort_index`.

**Cost.** None.
