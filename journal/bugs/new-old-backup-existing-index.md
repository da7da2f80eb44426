# A backup of 0.1.0 did not import into an existing index with its own mapping (partly open)

**Found by** the bulks audit. The backup had `dynamic: strict` and a member in an object without fields. Import into an index with that mapping stopped at the row.

**Cause.** Import [relaxes such an object](new-upgrade-strict-object.md) in the backup's mapping, so `is_outdated_row` took the refusal for a rule that only the target has.

**Fix.** A row is compared with the declared mapping as well as the relaxed one.

**Test.** `test_backup_fits_an_existing_index_with_its_mapping` in `tests/known_issues/test_old_backups.py` failed before the fix.

**Open.** In three cases, the restored index holds the row but answers a write of the same document with 400. Each has an expected failure in that file, and no fix was attempted.

- The object repeats `dynamic: strict`, which 0.1.0 ignored.
- A later release exported the 0.1.0 cluster, so the file has format version 2.
- The row has a scalar for the object, which semantics version 3 [refuses](new-remaining-small-differences.md).

**Cost.** Import validates each row of a backup of format version 1 twice.
