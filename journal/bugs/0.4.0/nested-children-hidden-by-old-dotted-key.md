# An old dotted key hid a row's children

**Found by** the writes tester. A row with an array and a literal `"variants.note"` had only its first child in nested queries and aggregations, once `variants` was mapped as `nested`.

**Cause.** The key was extracted as a second value of the member, which gave the hidden count two cells and appended to the children's values.

**Fix.** From semantics version 5 on, such a key is in no child and feeds no field of children. The step `MoveRowsV5` follows the same rule.

**Rejected.** Making the key a further child: `inner_hits` finds children by their position in the array.

**Test.** `nested::dotted_key_beside_a_nested_array_adds_no_child`.

**Cost.** None.
