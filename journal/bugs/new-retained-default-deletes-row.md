# A script reads a dotted default and deletes the row if its map ends in a new object

**Closed in 0.3.0** by 153a0402 ("Treat a dotted key in a script as a path"), which ended its expected failure. The text below is from before that.

**Found by** the maps audit. A regression of `c9ab4fe8`: `18f3f22` keeps the row. `6e2492a` and `dd3df4c` delete it too.

`$` is `ctx._source`. Under `dynamic: true`, with the row `{"box": {"size.width": 7}}` and `{"size.width": 0}` as `params.defaults`,
`def m = [:]; m.putAll(params.defaults); m.putAll($.box); $.latest = m; if (m['size.width'] == 0) { ctx.op = 'delete' }` deletes the row.
With `noop`, the update is dropped. With a stored 7.5, `$.latest = m` gets 400 for values of different types, where `18f3f22` stores 7.5.

**Cause,** inferred from the code. `list_source_maps` gives no path to an object that dynamic mapping is about to map, so `take_lost_keys` retains the default.

**No fix was attempted.** An object under `dynamic: true` could count as mapped.
`c9ab4fe8` stays because it [corrects more scripts than it breaks](new-retained-default-replaces-value.md).

**Test.** `test_row_with_a_stored_value_is_not_deleted` in `tests/known_issues/test_script_put_all.py`, an expected failure until `153a0402` removed that file.
