# `_reindex` with external versions let a script delete rows

- **Found by:** the tester of the script fixes.
- **Symptom:** with `version_type: external`, `ctx.op = 'delete'` deleted the destination's row. OpenSearch 3.5 answers 400.
- **Cause:** the delete took the external version as its condition, whereas OpenSearch makes it an invalid internal one.
- **Fix:** such a delete fails the request with 400.
- **Test:** `reindex_with_create_deletes_no_existing_row` in `freshdex/tests/cluster_processes/changed_rows.rs`.
