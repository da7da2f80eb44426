# An unused branch mapped a field of an object that its bulk added

**Found by** the shop audit. `if (offer != null) offer.price = 0` did not run, but made `offer.price` a `long`.

**Cause.** The prediction found the field only in the second parse, after the rows were read. Without its row, a script mapped all predicted fields.

**Fix.** A prediction maps nothing. Apply refuses the result of such a script only if it has an unmapped field.

**Test.** `unused_branch_maps_no_field_of_an_object_that_its_bulk_adds`.

**Cost.** In that case the item gets 429, and its repetition reads the row.
