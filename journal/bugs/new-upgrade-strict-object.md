# After the upgrade, a strict object without fields refused writes that 0.1.0 took

**Found by** the operator audit.

**Cause.** In 0.1.0, `dynamic: strict` did not apply within a top-level object without fields. Later versions follow OpenSearch, where it does.

**Fix.** Completing a definition of format version 1 gives such an object `dynamic: false`. A catalog that format version 2 has rewritten no longer tells
where it came from; `PUT _mapping` can set the same there.

**Test.** `strict_object_without_fields_of_format_version_1_still_takes_any_member` failed before the fix.

**Backups.** The recovery audit found the same refusal after a restore of a 0.1.0 export. Import now applies the same function to an export of format version 1
(`strict_object_without_fields_takes_any_member_only_in_format_version_1`). [Three cases](new-old-backup-existing-index.md) remain open.

**Cost.** None.
