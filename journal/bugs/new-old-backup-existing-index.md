# A backup of 0.1.0 did not import into an existing index with its own mapping (partly open)

**Found by** the bulks audit. The backup had `dynamic: strict` and a member in an object without fields. Import into an index with that mapping stopped at the row.

**Cause.** Import [relaxes such an object](new-upgrade-strict-object.md) in the backup's mapping, so `is_outdated_row` took the refusal for a rule that only the target has.

**Fix.** A row is compared with the declared mapping as well as the relaxed one.

**Test.** `test_backup_fits_an_existing_index_with_its_mapping` in `tests/known_issues/test_old_backups.py` failed before the fix.

**Three more cases.** The restored index held the row, but answered a write of the same document with 400.

- The object repeats `dynamic: strict`, which 0.1.0 ignored. It is now relaxed too, also in the upgrade of a store. `test_explicitly_strict_object_accepts_its_document` was an expected failure.
- A later release exported the 0.1.0 cluster, so the file has format version 2. The command now marks the file if the node is of 0.1.0 (`test_object_of_a_current_export_of_an_old_cluster_accepts_its_document`, which failed before).
  The files that 0.2.0 or 0.3.0 has written were first taken for indistinguishable. But those commands write `has_lenient_dates` for every node of 0.1.0, and a later node reports it only for a field with a `format`. A file with that flag and no `format` is therefore relaxed (`test_object_of_an_earlier_export_of_an_old_cluster_accepts_its_document`, with the command of 0.3.0).
  By the code, that also relaxes an export by 0.3.0 of an upgraded index whose last `format` a rebuild has removed, and which got a strict object without fields after its upgrade.
  **Open** for such a file with a date `format`. It equals the export of an upgraded index that became strict after its rows, whose restore must refuse the write. No rule serves both.
- **Open:** the row has a scalar for the object, which semantics version 3 [refuses](new-remaining-small-differences.md) as OpenSearch does, also after an upgrade in place. Only `enabled: false` would accept it, and that would keep the object from ever getting fields. No fix was built.

Each open case has an expected failure in that file.

**Cost.** Import validates each row of a backup of format version 1 twice.
