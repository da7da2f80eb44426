# A template's first `copy_to` was refused for some targets

The scripts audit found it. A document got 400 although its top-level target was mapped with the template, if the `copy_to` was within `properties`,
if the target was unindexed and had a `keyword` multi-field, or if it was named with `{name}`.

**Cause.** The reservation of targets read only a template's outermost `copy_to`, with its placeholders, and ignored the target's multi-fields.

**Fix.** It now reads `properties` and checks the multi-fields.

**Test.** `template_copies_from_a_property_and_to_an_unindexed_target`.

**Cost.** Those targets are no longer stored only in their columns; not measured.

**Unsupported.** A target with `{name}` is not reserved, and gets the 400 that `dd3df4c` gives and documents (`unsupported_new_field_is_refused_by_name`).
Matching it as a pattern would reserve every top-level field for a plain `{name}`.

**The reserved key.** A `strict` mapping accepted the key of the reserved member, U+FDD1 `copy_to`, because that counts as mapped.
It is now a 400 wherever the schema has that member (`reserved_copy_source_is_refused_only_from_version_3`). Replicas validate a script's result by the same code, so the rule starts with semantics version 3.
