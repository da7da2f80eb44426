# After an alias swap, the row of the former index decided an update's new fields

**Found** as a lead in the code, and confirmed with the mock service. It was not reproduced on real processes.

**Cause.** `_update` kept the row that it had read for each repetition. A bulk kept its rows by index name, also for a re-created index. An unused `doc` or `upsert` could then decide a type.

**Fix.** The rows carry their index's id, and are read again for another before any field is added.

**Test.** `update_reads_its_row_again_if_its_name_moves_to_another_index` failed before the fix.

**Cost.** One more parse and read after a swap or a split.
