# A script gets 400 if it stores a merged map in a mapped object and a new one

**Closed in 0.3.0** by 153a0402 ("Treat a dotted key in a script as a path"), which ended its expected failure. The text below is from before that.

**Found by** the maps audit. A regression of `c9ab4fe8`: `18f3f22` is right. `6e2492a` stores both spellings, and `dd3df4c` answers 400 too.

`$` is `ctx._source`. Under `dynamic: true`, with the row `{"box": {"size.width": 7}}` and `{"size.width": 0}` as `params.defaults`,
`def m = [:]; m.putAll(params.defaults); m.putAll($.box); $.box = m; $.latest = m` gets 400: "dotted key [size.width] conflicts with a value in its nested form".

**Cause,** inferred from the code. `take_lost_keys` sees `latest` as unmapped in the run that precedes its mapping, and fails before the new fields are known.

**No fix was attempted.**
`c9ab4fe8` stays because it [corrects more scripts than it breaks](new-retained-default-replaces-value.md).

**Test.** `test_merged_map_is_stored_in_a_mapped_object_and_a_new_object` in `tests/known_issues/test_script_put_all.py`, an expected failure until `153a0402` removed that file.
