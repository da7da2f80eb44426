# A dotted default replaces the stored value if its map ends in an unmapped object

**Closed in 0.3.0** by 153a0402 ("Treat a dotted key in a script as a path"), which ended its expected failure. The text below is from before that.

**Found by** the maps audit. A regression of `c9ab4fe8`, the fix of [a key that `putAll` lost](new-put-all-loses-dotted-key.md).

`$` is `ctx._source`. The row was sent as `{"box": {"size.width": 7}}`, `box.size.width` is mapped, `raw` has `enabled: false`, and `params.defaults`
is `{"size.width": 0}`. Each script starts with `def m = [:]; m.putAll(params.defaults); m.putAll($.box);`. The expected results follow from Java's
maps, not from a run of OpenSearch.

| Then | Expected, and `18f3f22` | Now, and `6e2492a` | `dd3df4c` |
|---|---|---|---|
| `$.box['size.width'] = m['size.width'] + 1; $.raw = m` | 8 | 1 | Status 400 |
| `$.raw = m; $.n = m['size.width']` | 7 | 0 | 0 |
| `m['size.width'] += 1; $.raw = m` | 8 | 1 beside the nested 7 | 1 beside the nested 7 |
| `$.n = m['size.width']; m.remove('size')` | 7 | 0 | 0 |

**Cause,** from reading the code. `take_lost_keys` retains the key because its map ends as an unmapped object, or without the nested value. In the
second run, every read of the key gives the default. The check against `mapped_keys` covers copies by `putAll`, not a value that is read and assigned.

**No fix was attempted.** A row that was sent nested must give 1, and the original spelling is not stored, so only 400 is wrong for neither row.
A fix could answer 400 if the first run reads a key that `putAll` has cancelled while its nested value exists.

**`c9ab4fe8` stays** because it corrects more scripts than it breaks. On nested rows, 3,473 of 20,000 scripts became right. On dotted rows, 1,226 of
20,000 became wrong, and those were also wrong before `37acae85`.

**Test.** `test_stored_value_overrides_the_default` in `tests/known_issues/test_script_put_all.py`, an expected failure until `153a0402` removed that file.
