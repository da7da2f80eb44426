# A bulk read its rows again until a 503 while other clients deleted them

**Found by** the bulks audit. A bulk had a script with an unmapped field and a mapped patch for each of 5,000 rows. While two clients deleted such rows, it got 503 after 30 s instead of 200 after 0.8 s. No release has the bug.

**Cause.** A [fix](new-changed-row-gets-conflict.md) put the positions of each missing row's later updates into the `RowRequest`. A changed request is read again, and each read found another missing row.

**Fix.** That part of the fix is reverted, because it also [refused mapped updates](new-guarded-update-conflicts.md).

**Test.** `missing_row_does_not_repeat_the_read_of_a_bulk` failed before the revert.

**Cost.** An unmapped update of a concurrently created row again gets 409 if a mapped one follows it.
