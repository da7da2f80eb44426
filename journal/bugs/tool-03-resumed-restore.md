# The restore of a grown mapping could not be resumed

**Found by** the operator audit. With a row that precedes its field and does not fit it, a repeated import, or one with `--mapping`, stopped at that row.

**Cause.** `restore_unchecked` was sent only by the run that had created the index from the unedited definition.

**Fix.** Import predicts what an ordinary write would do with each row (`import/outdated_rows.rs`). A row is unchecked if each member that the
target would refuse, alter or map meets the same fate under the export's own mapping. That depends on no earlier run.

Sending every row of an export unchecked was rejected: it would bypass the types and `strict` of an unrelated index, and keep a dynamic one from mapping
anything. Comparing whole mappings was rejected too, because a pipeline can add fields between two runs.

**Tests.** `restore_reproduces_random_indexes`, `export_of_format_version_2_restores`. `another_mapping_applies_to_the_rows_of_an_export` guards the opposite side.

**Cost.** Import parses each row of an export once more. Not measured.
