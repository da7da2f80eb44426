# A script's result still depended on a later item of its bulk (open for two kinds of bulk)

**Found by** reading the comparison of a script's dry runs before and after its bulk's new fields, and confirmed on a running node.

| Trigger | Single requests | One bulk, with status 200 |
|---|---|---|
| Earlier scripts exceed the limits of the dry run; then `containsKey('offer')` on `{"offer.price": null}` | false | true |
| A script copies `{"size.width": null}` into a disabled object, or one with `dynamic: false` | The same key | `{"size": {"width": null}}` |

**Cause.** A script without a dry run was not compared, and neither was any script after the rows were read again. The hash of a row took a dotted key for its nested form everywhere, also where no mapping ever nests it.

**Fix.** A script that cannot be compared gets the documented 429 or 409, and the hashes outlast another read. The hash splits a key only at an object that has or can get fields.

**Tests.** `script_beyond_the_limits_of_the_dry_run_is_refused_before_a_new_field_of_its_object` and `script_is_refused_if_a_later_item_changes_the_keys_that_it_copies_to_an_unindexed_object`. Both failed before the fix.

**Regression.** The fields tester found that plain increments got 429 or 409: 441 of 1,000 on rows of 60 KB, and all of them if a new object with `dynamic` caused a second read, whose sources have more members.
Only a row with a dotted key is now compared: in its stored source, in one of its items so far, or as a literal or computed key of their scripts.
`script_without_a_dotted_key_is_not_refused_for_a_later_field` fails without that.

**A later script of the row.** The same tester found that an earlier script stored a key nested, which the hash ignores, and that a script after the new field then deleted the row. The later scripts of a compared row
are now compared too. `script_is_refused_if_it_sees_a_key_that_an_earlier_script_has_nested_too_early` fails without that.

**Open.** Both need a dotted key with `null` or `[]` in an unmapped object. The result equals that of a bulk in which the new field's item comes first.

| Case | Why it remains | Expected failure |
|---|---|---|
| A document, not a script, stores the key nested, and a script after the new field sees that | A comparison would need a read for each script that follows a new field of its object. Not attempted | `known_issue_script_does_not_see_a_document_that_a_later_field_has_nested` |
| A `noop` becomes an update that changes no value, or the reverse | The hash omits the operation. Not attempted | `known_issue_later_field_does_not_turn_a_noop_into_an_update` |

**Cost.** If a bulk adds a field to an object, and exceeds those limits or reads its rows again, a script of a row with a dotted key, or of a row that was too large to read, can be refused although its result is the same.
Its repetition succeeds, because the field is then mapped.
