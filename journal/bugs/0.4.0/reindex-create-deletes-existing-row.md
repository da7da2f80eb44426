# `_reindex` with `op_type: create` deleted an existing row

- **Found by:** the connectors tester.
- **Symptom:** a script's `ctx.op = 'delete'` removed the destination's row. OpenSearch reports a version conflict.
- **Cause:** the condition of `create` was only in the action, which the delete replaced.
- **Fix:** that delete requires a sequence number that no row has. It counts as a conflict if the row exists, and as deleted otherwise. The log format is unchanged, so this holds at every cluster version.
- **Test:** `reindex_with_create_deletes_no_existing_row` in `freshdex/tests/cluster_processes/changed_rows.rs`; the differential test.
- **Cost:** none.
