# After a split, a purge returned 200 and kept the deleted row

- **Found by:** the upgrade tester.
- **Symptom:** with merges paused, the parent's table file still had the row 100 s after the purge.
- **Cause:** a sibling without deletes counted as purged, although the file that it shared had the other child's dead row.
- **Fix:** a table with an inherited file is not purged. A forced purge therefore waits for the rewrite of every child's inherited files, and that rewrite includes packs then.
- **Test:** `purge_after_a_split_rewrites_the_files_of_unchanged_shards_while_merges_are_paused`, with and without packs.
- **Cost:** a forced purge just after a split takes as long as the rewrite of the whole index.
