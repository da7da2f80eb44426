# pgsync lost the changes made during a write block

- **Found by:** the clients tester.
- **Symptom:** with the manual's settings, 100 deletes and 10 updates during `index.blocks.write` never arrived.
- **Cause:** a blocked bulk got 200 with a 403 in each item, as on OpenSearch. pgsync skips failed items and advances its slot. The manual promised the common status for the whole request.
- **Fix:** a bulk whose batches are all blocked gets 403. pgsync exits, and keeps its slot.
- **Rejected:** `RAISE_ON_ERROR=true`, which stops pgsync for good at one invalid row.
- **Test:** `cluster_processes/reindex.rs` expects the 403. The tester's script with pgsync passes.
