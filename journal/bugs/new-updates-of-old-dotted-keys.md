# Updates erased or missed a dotted key that precedes its mapping

**Found by** the updates audit. A script that changed one field of an object erased another that the row had under an old dotted key; with an array as the nested form, `dd3df4c` kept it. A dotted patch erased an array under such a key if its parent was an array too. `remove` of the full path, `docvalue_fields` and highlights missed such a key, and `remove` did nothing below an array that the script had assigned.

**Cause.** A script's effect is a patch of whole top-level members, so apply took their unchanged values as patched. The removal of patched values dropped an array whole. Scripts followed only the first dot of a key, and searches stopped at a dotted key.

**Fix.** Only a value that an update names is dropped.
- A script tracks which entries are stored and which it has assigned (`freshdex-script/src/spellings.rs`). An assignment to a field, or `remove` of a dotted key, removes the stored values of that path in every spelling.
- If the row's spellings conflict, the script's effect is the whole row, which is validated and keeps its keys. Such scripts used to get 400 or to lose a value.
- A patch removes only its own fields from the objects of an array under a dotted key.
- Searches extract values as apply does.

**Failed attempts.** Detecting a conflict by nesting the keys alone missed equal keys of unmapped objects, and patches matched dots within unmapped keys. The property test found both, at seeds 46 and 27,380.

**Rejected.** Nesting the row before the script runs would let `ctx._source.size = [:]` erase `"size.width"`, which OpenSearch keeps.

**Tests.** `spellings::update_changes_its_field_and_drops_no_value_that_it_does_not_name` failed before the fix. Also `script_replaces_a_dotted_key_only_by_an_assignment_to_its_field` and `scripts_and_searches_keep_the_dotted_keys_that_precede_their_mapping`.

**Cost.** Part of semantics version 3. A script reads the whole of a row with such keys. If they conflict and it changes an object, an old value that does not fit its field fails it, as in OpenSearch. Speed was not measured.
