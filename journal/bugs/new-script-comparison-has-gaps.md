# A script's result still depended on a later item of its bulk (partly open)

**Found by** reading the comparison of a script's dry runs before and after its bulk's new fields, and confirmed on a running node.

| Trigger | Single requests | One bulk, with status 200 |
|---|---|---|
| Earlier scripts exceed the limits of the dry run; then `containsKey('offer')` on `{"offer.price": null}` | false | true |
| A script copies `{"size.width": null}` into a disabled object, or one with `dynamic: false` | The same key | `{"size": {"width": null}}` |

**Cause.** A script without a dry run was not compared, and neither was any script after the rows were read again. The hash of a row took a dotted key for its nested form everywhere, also where no mapping ever nests it.

**Fix.** A script that cannot be compared gets the documented 429 or 409, and the hashes outlast another read. The hash splits a key only at an object that has or can get fields.

**Tests.** `script_beyond_the_limits_of_the_dry_run_is_refused_before_a_new_field_of_its_object` and `script_is_refused_if_a_later_item_changes_the_keys_that_it_copies_to_an_unindexed_object`. Both failed before the fix.

**Regression.** The fields audit found that plain increments got 429 or 409: 441 of 1,000 on rows of 60 KB, and all of them if a new object with `dynamic` caused a second read, whose sources have more members.
Only a row with a dotted key is now compared: in its stored source, in one of its items so far, or as a literal or computed key of their scripts.
`script_without_a_dotted_key_is_not_refused_for_a_later_field` fails without that.

**A later script of the row.** The same audit found that an earlier script stored a key nested, which the hash ignores, and that a script after the new field then deleted the row. The later scripts of a compared row
are now compared too. `script_is_refused_if_it_sees_a_key_that_an_earlier_script_has_nested_too_early` fails without that.

**A `noop`, and a script after the field.** The hash omitted the operation, so a `noop` could become an update. It now tells a written row from an unchanged one.
Also, any write of a row nests its keys with all fields of the bulk, and a script after the new field saw that. Its row is now read if the row's first item precedes the field,
and the script is compared if its input has a dotted key of an extended object. Those rows are read last and have their own limit of work, so they displace no script that adds a field.
`later_field_does_not_turn_a_noop_into_an_update` and `script_does_not_see_a_document_that_a_later_field_has_nested` failed before.

**A second read.** A randomized comparison showed needless refusals when a second read had more members than the first. The hash now covers only the members of the first read.
`script_after_a_new_field_is_refused_only_if_its_result_differs` fails without that.

That comparison sent 6,500 bulks of each kind to two real nodes, and then their accepted items singly:

| | Before | After |
|---|---|---|
| Refused items, if no document has a dotted key with `null` or `[]` | 75 | 25, none of them new |
| Refused items, with such keys | 171 | 135 |
| Bulks whose first difference is a script's result or a value | 22 | 2, both after a refused script that had mapped its own field |

**Open.** Both need a dotted key with `null` or `[]` in an object without fields. The result equals that of a bulk in which the new field's item comes first.

| Case | Why it remains | Expected failure |
|---|---|---|
| Beyond the limits of the dry run, a patch stores the key nested, and a script after the new field sees that | The row is unknown, and refusing each such script would refuse plain increments | `known_issue_script_beyond_the_limits_does_not_see_a_key_that_a_patch_has_nested` |
| A document, or a patch and its row, have both that key and its object. They are merged, which can be a `noop`, or get 400 if they conflict | Only a schema version in each logged operation could keep them apart. A 429 would not help, because the repetition has the same result. Not attempted | `known_issue_later_field_does_not_refuse_a_document_with_both_spellings` |

**Cost.** A bulk that adds a field to an object reads the rows that it writes before that field and whose later scripts use the object.
If it exceeds the limits, or a row changes between two reads, a script of a row with a dotted key, or of a row that was too large to read, can be refused although its result is the same.
Its repetition succeeds, because the field is then mapped. The fields that a refused script has added stay mapped.
