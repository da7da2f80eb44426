# An unused upsert mapped fields in a bulk of very large rows

**Found by** the updates audit. With 20 rows of 6 MiB, the mere value `"script"` in a patch triggered it.

**Cause.** The read dropped the keys beyond about 100 MiB of sources, and their updates mapped all of their values.

**Fix.** Those rows are read without sources, which decides between `doc` and `upsert`. The rows of scripts are read first. A script without its source maps nothing, and apply refuses an unmapped result.

**Test.** `unwritten_values_of_a_bulk_of_large_rows_map_no_field` failed before the fix.

**Cost.** Such a script gets 429 if it adds a field that no earlier item has added. Repeating the refused items succeeds.
