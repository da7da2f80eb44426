# Conditional scripts on large rows give a later item of their bulk 429 (open)

**Found by** the writes tester. It is a regression of reading the row for every script with an `if`, which replaced permanent 400s.

**Cause.** Those rows use up the 100 MiB that a bulk may read, so a later script that adds a field is not evaluated. **No fix has been tried.**

**Test.** `test_script_adds_a_field_after_conditional_scripts_on_mapped_fields`.
