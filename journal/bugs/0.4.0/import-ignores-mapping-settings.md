# An export with an `index.mapping.*` setting did not restore

- **Found by:** the upgrade tester.
- **Symptom:** the import refused an index with 51 nested fields, and with `ignore_malformed` it changed the `_source` of an older row.
- **Cause:** it parsed the target's mapping without those settings, and so misjudged which rows precede the mapping.
- **Fix:** it reads `index.mapping` too.
- **Test:** `test_import_respects_the_limit_of_nested_fields` and `test_import_with_ignore_malformed_keeps_the_source`.
