# Import proposed mappings that the server refuses

**Found by** the operator audit, with `size.width` beside `size`, and with an id inside `_source`.

**Cause.** The proposal treated a dotted name as one field, and the choice of the id field did not look into `_source`.

**Fix.** A dotted name is a path, and the first line's `_source` counts. The audit's two other cases, 500 text fields and a write alias, are in
[the entry on existing definitions](tool-02-existing-definitions.md). The same audit confirmed [the import of part of a Delta table](tool-18-import-of-ordinary-files.md).

**Tests.** `dotted_and_nested_names_are_one_field`, `id_within_a_source_object_is_found`. **Cost.** None.
