# A mapped update of a concurrently created row got 409

**Found by** the bulks audit. A mapped patch between two scripts got 409 in 12 of 12 attempts, although the scripts' branch with an unmapped field did not run. No release has the bug.

**Cause.** A [fix](new-changed-row-gets-conflict.md) sent the patch in a form that changes nothing, assuming that the other items of its row would be refused too.
A script can be applied, however, and a later condition can fail, which turned the patch's 429 into 409.

**Fix.** That part of the fix is reverted, so a mapped update is always sent whole. A narrower guard was not attempted: it could cover neither scripts nor most conditions.

**Test.** `mapped_update_of_a_created_row_is_applied_after_a_script_that_adds_no_field` failed before the revert.

**Cost.** An unmapped update of a concurrently created row again gets 409 if a mapped one follows it.
