# `putAll` lost the value of a dotted key

**Found by** the audit of spellings; a regression of `new-dotted-key-in-put-all.md`. `$` is `ctx._source`, and `box.size.width` is mapped.

| Script | Result |
|---|---|
| `def flat = ['size.width': $.box.size.width]; flat.putAll($.box); flat.remove('size'); $.box = flat` | The width was lost |
| `$.raw['size.width'] = 4; $.raw.putAll($.box)`, where the unmapped `raw` has that key | The assignment was lost, or the key was deleted |

**Cause.** `putAll` dropped each dotted key of its destination whose value it copied in the nested form. That assumes that the row was sent with the
dotted key, and that the nested value represents the key in the result. Nothing checked the latter.

**Fix.** A run records the dropped keys, also in the copies of their maps (`dotted_keys/cancelled_keys.rs`). If such a map ends without the nested
value, or as an unmapped object of the source, the script runs again, and `putAll` retains those keys.

**Tests.** `put_all_keeps_a_dotted_key_whose_nested_form_is_removed` and `put_all_keeps_the_dotted_keys_of_an_unmapped_object`.

**Cost.** Part of semantics version 3. Such a script runs twice. It gets 400 if the second run loses another key, or if one map loses a key
whose nested value a mapped object of the source keeps: retaining it could replace the stored value.
