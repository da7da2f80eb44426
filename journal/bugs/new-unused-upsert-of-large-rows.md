# An unused upsert maps fields in a bulk of very large rows (open)

**Found by** the updates tester. With 20 rows of 6 MiB, the mere value `"script"` in a patch triggered it.

**Cause.** A substring decides that the batch reads sources, and the read drops keys beyond about 100 MiB.

**No fix has been tried.**

**Test.** `test_unused_upsert_of_large_rows_maps_no_field`.
