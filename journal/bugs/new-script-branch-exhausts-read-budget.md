# Bulks of a script with an unused branch got 429 on an idle node

**Found by** the shop audit. Eight clients sent 5,000 scripts each, whose unused branch sets an unmapped field.

**Cause.** Since the fix of ANSWER-2, each such bulk read its whole rows, and failed if the response budget was in use.

**Fix.** It reads only the members that its scripts name. Without budget it reads fewer sources, and only an item that then adds a field gets 429.

**Test.** The last bulk of `unwritten_values_of_a_bulk_of_large_rows_map_no_field`.

**Cost.** None beyond the read.
