# Conditional scripts on large rows give a later item of their bulk 429

**Found by** the writes audit. It is a regression of reading the row for every script with an `if`, which replaced permanent 400s.

**Cause.** Those rows use up the 100 MiB that a bulk may read, so a later script that adds a field is not evaluated.

**Fix.** If the dry run skips a script whose prediction has a new field, its row gets priority, and the rows are read again. The sources of such rows are read first, and their items may use
32 MiB more work. The first skipped script of each text precedes the others, with 64 MiB. Returning to the prediction alone would bring back the permanent 400s.
The documented 429 remains if scripts with predicted new fields exceed the limits among themselves, or if the prediction misses the field.

**Test.** `script_adds_a_field_after_conditional_scripts_on_large_rows`.

**Cost.** Such a bulk is read and parsed at least once more.
