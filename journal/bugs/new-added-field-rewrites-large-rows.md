# After any added field, the next patch of each large row rewrote all of it

**Found by** an audit, as a lead from reading. A price patch of a 4 MiB row wrote its large group again, so a bulk of them could get 429.

**Cause.** Every older row with a delta counted as having a value for the added field.

**Fix.** From semantics version 3 on, the members of the delta are checked like those of the groups.

**Test.** `semantics::patch_rewrites_no_large_group_after_an_unrelated_field_was_added`.

**Cost.** None. That patch still reads the row's unmapped members once.
