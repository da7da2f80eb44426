# Dotted keys lost values in copies of the source and across spellings

**Found by** the updates audit, in four scripts. `copy` is a new map after `copy.putAll(ctx._source)`.

| Script | Result | Cause | Fix |
|---|---|---|---|
| `ctx._source.remove('size.width'); ctx._source = copy` | The value stayed removed | The new source inherited every removal | A map that already has the stored parent inherits no removal, and `putAll` of an earlier copy cancels one |
| `copy['size.width'] = 5; ctx._source = copy` | Both values were stored. `remove` and `putIfAbsent` missed the stored one | Only a stored map had dotted keys | A key whose first component `putAll` has copied from a mapped object is a dotted key, also after an assignment to that component |
| `ctx._source['a.b.c'] += 1; ctx._source.a['b.c'] += 1` | One increment was lost | Equal results were no conflict | 400, if a key that was read sets a scalar that another dotted key has set |
| `ctx._source.user = params.user; ctx._source.putIfAbsent('user.address.zip', 0)` | 400 | The remainder of the key was looked up only literally in the assigned map | The lookup descends into its maps |

**Tests.** The four ordinary tests of `test_script_dotted_key_edge_cases.py`, which fail without the fix. More cases:
`earlier_copy_restores_a_removed_dotted_key`, `dotted_key_of_a_copy_addresses_the_stored_value`, `increments_through_two_dotted_spellings_conflict`
and `dotted_key_sees_a_descendant_of_an_assigned_object`.

**Cost.** Part of semantics version 3. A dotted key of a copy now gets the same 400s as one of the source. No audit has tried these fixes.
