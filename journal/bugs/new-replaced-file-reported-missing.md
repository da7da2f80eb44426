# A standby with slow downloads reported replaced files as missing

**Found by** the handover audit. While every GET of a table file took 5 s longer, health and the log said `object indexes/.../files/... is missing`, although none was lost. `dd3df4c` does the same.

**Cause.** The owner deletes a merge's inputs about 2 s after its commit, so a slow standby asks for a file that is gone. `follow_manifests` tolerated that once, and reported the second failure in a row.

**Fix.** After such a failure, the standby reads the manifest again. If a newer one names none of the files that it lacks, it continues with that one at once. A file that the newer manifest still names is reported as before.
A replica that opens already compared the revisions.

**Tests.** `file_that_a_merge_replaces_during_its_download_is_not_reported_as_missing` failed before in all seeds. `file_that_a_standby_cannot_find_is_reported_while_the_manifest_changes` guards the report.
Two runs of the audit's script on real processes had no such report.

**Cost.** After a failed download, one more GET of the manifest, and one more checksum of the files that have arrived.
