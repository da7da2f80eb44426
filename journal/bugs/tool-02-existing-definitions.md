# Backups failed the limits on new mappings

**Found by** the operator audit. A backup of over 1,000 fields restored no row, an index with a lowered field limit could not be exported,
and an upgraded index with `index_phrases` took no import.

**Cause.** Export, import and the restore's `PUT` all parsed an existing definition as a new one.

**Fix.** `parse_existing_definition` skips the limits on new mappings, and keeps the stated `total_fields.limit` for later fields. Both commands use it,
and the server does with `PUT /{index}?restore=true`. Creating the index with a raised limit and lowering it afterward was rejected: an
interruption between the two would leave the wrong setting for good.

The same reading showed that an import through an alias with several indexes failed, and that a proposal for 600 text columns exceeded the default limit
with its multi-fields. Import now takes the write index, and proposes a limit.

**Failed attempt.** The first version parsed the target's settings too, and failed on `provided_name`. Only its mapping matters.

**Tests.** `restore_keeps_more_fields_than_the_default_or_the_current_limit`, `export_of_format_version_1_restores`,
`import_through_an_alias_writes_to_its_write_index`, `proposal_fits_its_field_limit`.

**Cost.** The new `import` cannot create an index from an export on a node of an earlier release, which refuses the parameter.
