# A backup of a 0.1.0 cluster restored with unsearchable dates

**Found by** the operator audit. A date outside its field's `format` matched before the export and not after the restore.

**Cause.** A 0.1.0 node does not send `has_lenient_dates`, and the command took its absence for false.

**Fix.** Absence means true. A backup that already has the wrong value is recognized by its mapping without `dynamic`, which only 0.1.0 returns. If that
mapping states `dynamic`, the file cannot be told from one whose date precedes its field; add `||freshdex_default` to the format with `--mapping`.

**Test.** `export_of_an_older_cluster_restores_with_searchable_dates`. **Cost.** None.
