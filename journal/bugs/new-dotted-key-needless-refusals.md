# Three valid scripts with dotted keys are refused (open)

**Found by** the updates tester. All three are regressions of the fixes for lost values of dotted keys. The causes are from reading the code.

| Trigger | Result | Cause |
|---|---|---|
| A script assigns a whole object, and then reads a dotted key without using its value, as a default of `putIfAbsent` or with `containsKey` | 400 if the stored value differs from the new one | `check_stale_reads` counts every read of a replaced value |
| After `dynamic` becomes `true`, `_update_by_query` sets `user.active`, and `user.zip` has conflicting types across rows | It stops at that row | `prepare_dotted_keys` causes a second run, whose patch has the whole object |
| A field is added while `_update_by_query` sets an unmapped dotted key beside its prefix, and an old value does not fit the new field | It stops at that row | `prepare_dotted_keys` turns the patch into a write of the whole row, which is validated with the newer mapping |

**Attempts.** None was made. The first needs to track whether a value reaches the result. The others are in `by_query/edit.rs`, where earlier fixes caused
regressions, and no time was left to test another.

**Tests.** The three expected failures of `test_script_dotted_key_edge_cases.py`.
