# Updates can erase or miss a dotted key that precedes its mapping (open)

**Found by** the updates tester. A script that changes one field of an object erased another that the row had under an old dotted key; with an array as the nested form, `dd3df4c` kept it. A dotted patch erased an array under such a key if its parent is an array too. `remove` of the full path, `docvalue_fields` and highlights missed such a key within an object.

**Cause.** A script's effect is a patch of whole top-level members, so `remove_patched_keys` takes unchanged values as patched. `nest_keys` cannot move a key into an array. Scripts and `extract_values` read the row before its keys are nested.

**No fix has been tried.**

**Test.** Five expected failures in `tests/known_issues/test_updates.py`.
