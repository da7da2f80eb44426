# `putAll` drops a dotted key of an object with `dynamic: false`

**Closed in 0.3.0** by 153a0402 ("Treat a dotted key in a script as a path"), which ended its expected failure. The text below is from before that.

**Found by** the maps audit. A regression against `6e2492a` and `dd3df4c`, which are right. `18f3f22` has it too: it is a case of
[the lost key](new-put-all-loses-dotted-key.md) that `c9ab4fe8` missed.

`$` is `ctx._source`, `raw` is an object with `dynamic: false`, and the row is `{"box": {"size": {"width": 7}}, "raw": {"size.width": 3}}`.
`def m = [:]; m.putAll($.raw); m['size.width'] = $.box.size.width + 1; m.putAll($.box); $.raw = m` stores `{"size": {"width": 7}}` as `raw`,
with neither the assigned 8 nor the stored 3. `$.raw = ['size.width': 4]; $.raw.putAll($.box)` loses its 4. With `enabled: false`, both are right.

**Cause,** from reading the code. `take_lost_keys` tests `path.is_none()`. A declared object has a path even if no field is mapped below the key's first
component, and then stores its dotted keys literally.

**No fix was attempted.** One could test whether the key splits at that path (`split_key`), except where dynamic mapping is
[about to map it](new-retained-default-deletes-row.md). That would extend the wrong read of a retained default to these objects, so both need one fix.
`c9ab4fe8` stays because it [corrects more scripts than it breaks](new-retained-default-replaces-value.md).

**Test.** `test_assigned_key_is_stored_in_an_object_without_dynamic_mapping` in `tests/known_issues/test_script_put_all.py`, an expected failure until `153a0402` removed that file.
