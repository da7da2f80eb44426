# `putAll` and comparisons of maps missed dotted keys (`size` is open)

**Found by** the audit of copied sources. The row was sent as `{"size.width": 7}`, and `copy` is a new map after `copy.putAll(ctx._source)`.

| Script | Result | Cause | Fix |
|---|---|---|---|
| `def m = ['size.width': 0]; m.putAll(ctx._source); ctx._source.putAll(m)` | The default replaced the 7 | `putAll` copied only the entry `size` | It first drops each dotted key of the destination whose value it copies in the nested form |
| `ctx._source.clear(); ctx._source.putAll(copy)` | The key then read `null`, and `remove` kept the value | The refill counted as an assignment that replaced an absent object | A copied stored object is an assignment only if it replaces another one |
| `ctx._source.remove('size.width'); if (copy == ctx._source) { ctx.op = 'noop' }` | The removal was dropped | Equality saw only literal entries | `==` and `equals` of maps also compare their changed dotted keys |

The developer found a fourth: a copy of the row `{"a": {"x": 1}, "a.x": 2}`, from before its mapping, lost the 1. The stored key counted as an assignment
if it was copied after its object. It no longer does (`copy_keeps_both_stored_spellings`).

**Open.** `size` and `isEmpty` count literal entries, so they miss the removal of a dotted key. The right count depends on the spelling that the row
was sent with, which is not stored. Subtracting the removed keys would make a map with remaining values look empty, so that was not implemented.
Maps within lists are still compared by their literal entries.

**Tests.** `put_all_replaces_and_restores_dotted_keys`, and `random_copies_have_the_values_of_literal_dotted_keys`, which compares scripts with their
runs on literal keys. `test_script_dotted_key_edge_cases.py` has the three scripts, and the expected failure `test_size_detects_a_removed_dotted_key`.

**Cost.** Part of semantics version 3. `putAll` of a stored object counts the keys of its destination as work. A script gets 400 if it removes a dotted key and
then assigns a source that has both spellings of it with different values. It stored both before.
