# A script's result still depended on a later item of its bulk

**Found by** reading the comparison of a script's dry runs before and after its bulk's new fields, and confirmed on a running node.

| Trigger | Single requests | One bulk, with status 200 |
|---|---|---|
| Earlier scripts exceed the limits of the dry run; then `containsKey('offer')` on `{"offer.price": null}` | false | true |
| A script copies `{"size.width": null}` into a disabled object, or one with `dynamic: false` | The same key | `{"size": {"width": null}}` |

**Cause.** A script without a dry run was not compared, and neither was any script after the rows were read again. The hash of a row took a dotted key for its nested form everywhere, also where no mapping ever nests it.

**Fix.** A script that cannot be compared gets the documented 429 or 409, and the hashes outlast another read. The hash splits a key only at an object that has or can get fields.

**Tests.** `script_beyond_the_limits_of_the_dry_run_is_refused_before_a_new_field_of_its_object` and `script_is_refused_if_a_later_item_changes_the_keys_that_it_copies_to_an_unindexed_object`. Both failed before the fix.

**Cost.** In a bulk beyond those limits that adds a field to an object, the earlier scripts that use the object are refused even if no row has a dotted key. Their repetition succeeds, because the field is then mapped.
