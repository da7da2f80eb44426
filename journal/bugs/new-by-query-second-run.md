# A scripted `_update_by_query` mishandled rows with unmapped dotted keys

**Found by** the scripts audit, in the fix of `new-by-query-erases-dotted-key.md`. The last three are regressions of that fix.

| Symptom | Cause | Fix |
|---|---|---|
| `putIfAbsent('size.width', 0)` overwrote a nested value from before `dynamic: true` | Only a dotted key of the old row caused the second run | The result's dotted keys cause it |
| It did so too after a `PUT _mapping` during the change | Only a dotted key of the old row caused a write of the whole row | The result's dotted keys cause it |
| A script that also removed a member kept a replaced spelling | Only a patch caused the second run | Each write does |
| 2,000 rows with large `params` took 29 s | Each row had its own schema and interpreter | A batch shares one of each |
| Old values of several types got 400 | The second run's schema was built from all values | After an error, it is built from the first element of each array |
| A field added meanwhile failed the change for another member's old value | Each unmapped dotted key caused a write of the whole row | Only a key beside its own prefix does, outside disabled objects |

**Tests.** Those of `test_script_dotted_keys.py` with `update_by_query` in their names.

**Cost.** A batch parses `params` at most once more, unless the script changes them. A row with a dotted key beside its prefix is still written whole, so a field that is added meanwhile can fail the change at that row.
