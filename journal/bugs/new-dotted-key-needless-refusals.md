# Three valid scripts with dotted keys were refused

**Found by** the updates audit. All three were regressions of the fixes for lost values of dotted keys.

| Trigger | Cause | Fix |
|---|---|---|
| A script assigns a whole object, and then reads a dotted key without using its value, as a default of `putIfAbsent` or with `containsKey` | Every read of a replaced value failed the run | The script runs again with the assigned object's value, and fails only if the effects differ |
| After `dynamic` becomes `true`, `_update_by_query` sets `user.active`, and `user.zip` has conflicting types across rows | The patch of the second run had the whole object | That patch omits the object's unchanged values |
| A field is added while `_update_by_query` sets an unmapped dotted key beside its prefix, and an old value does not fit the new field | The patch becomes a write of the whole row, which was validated with the newer mapping | If the changed values fit, the row is written unchecked, as in a restore. This needs cluster version 3 |

Two more bugs of the second run were fixed with them:

| Symptom | Found by | Fix |
|---|---|---|
| On `{"user": {"address": {"zip": 1}}, "user.address.zip": 2}`, setting `user.active` erased the 2 | The developer's randomized comparison of two builds | The patch without unchanged values |
| Its work did not end a batch, so a branch that only it takes could allocate up to 32 MiB for each row | A reading of the code | The batch ends at 8 MiB of work of the second runs |

**Failed attempts.** The comparison rejected two forms of the patch. Without an unchanged top-level value, `ctx._source['a.x'] = null` kept the nested
spelling. With an unchanged empty object, the patch erased a dotted key at that path.

**Tests.** `unused_value_of_a_replaced_object_is_no_conflict`, `patch_keeps_changed_and_top_level_values`, `test_stored_value_is_a_default_for_the_assigned_object`,
and the tests of `test_script_dotted_key_edge_cases.py` with `update_by_query` in their names.

**Cost.** The first fix is part of semantics version 3, and runs a script twice that was refused before. A whole row in place of a patch is validated up to
two more times. Speed was not measured.
