# A new export of a 0.1.0 cluster did not import into an index with its mapping

- **Found by:** the tester of the fixes to backups.
- **Symptom:** an index of 0.1.0 has `dynamic: strict`, an object without fields, and a row with a member in that object. The current command exports it. An import into an existing index with the same mapping stops at that row with "mapping set to strict, dynamic introduction of [color] within [attributes] is not allowed". That breaks TOOL-8: the rule is not one "that only the target index has". An import into a new index succeeds. So does this one with the commands of 0.3.0 and of the build before the fix. As in `test_old_backups.py`, a proxy that omits `has_lenient_dates` stood in for 0.1.0, which was not run.
- **Cause:** **919389a7 has caused it.** `write_export` stores only the relaxed mapping. The import then finds that the row fits the exported mapping, and sends it as a plain write. `ExportMetadata::declared_index`, which fixed [the same bug for format version 1](../new-old-backup-existing-index.md), is not in the file.
- **Fix:** the export stores the declared mapping and `has_lenient_objects`, on which the import relaxes it as it does for version 1.
- **Test:** `test_export_of_an_old_cluster_fits_an_existing_index_with_its_mapping` in `test_old_export_existing_index.py` was an expected failure.
- **Cost:** the import validates each row of such a file twice.
