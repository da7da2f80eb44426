# Restoring 500 small indexes put the node into a crash loop

- **Found by:** the snapshots tester.
- **Symptom:** a snapshot of 12 MiB needed over 3,000 MiB.
- **Cause:** each shard downloaded and decoded the descriptor of the whole snapshot, twice. The chunks in flight were limited only per shard too.
- **Fix:** a node reads a descriptor once, and keeps it while the catalog has a restore from it. All its copies share one budget for chunks: an eighth of its memory, from 32 to 512 MiB.
- **Test:** `test_restore_of_many_small_indexes_fits_in_the_memory_of_their_source` in `tests/known_issues/test_restore_resources.py`.
- **Cost:** many large shards copy fewer chunks at once.
