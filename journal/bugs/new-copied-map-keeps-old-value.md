# A dotted assignment was lost when the script then copied its map

**Found by** the scripts audit; a regression of `new-dotted-key-alters-shared-object.md`. After `ctx._source['size.width'] = 5`, a copy of the source through `putAll` stored both 5 and the old value.

**Cause.** The copy inherited only the removals of dotted keys.

**Fix.** It inherits the assignments too, with their order relative to the nested form (`copy_assignments`).

**Tests.** `copy_of_a_map_inherits_its_dotted_assignments`, `test_dotted_assignment_survives_a_copy_of_the_source`.

**Cost.** Part of semantics version 3. A dotted key that is first set in a new map stays literal, as in OpenSearch.
