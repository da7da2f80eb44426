# An empty cache refuses a bulk whose files take under half of it

- **Found by:** the tester of the fixes to bulks and memory.
- **Symptom:** a node has an empty cache of 200 MiB. A bulk of 13.6 MB (3,000 rows of unique words, in a `text` field with one multi-field) gets 429: "the write needs 217967624 bytes, and the cache directory of node [node-0] is nearly full".
  Nothing can free space, so a client that retries a 429 never ends. The same rows are applied in six bulks.
  [The reservation of the whole output](unreserved-space.md) has caused this, and its journal names the cost: the build before it applies the bulk and then uses 88 MiB of the cache, and 0.3.0 applies it too.
- **Cause:** `list_demands` reserves the forecast size of the memtables as disk space, here 2.4 times that of the files. `find_refusal` answers with a shortage, and so 429, also if the demand exceeds the empty cache, where the limit of memory answers 413.
- **Fix:** the disk's budget counts postings at their size in a file, both in the forecast (`WriteCost::file_bytes`) and for the memtables (`ShardStatistics::flush_bytes`). That is at most 28 bytes per term, plus its length if that exceeds 11, and 9 per token.
  Neither figure exceeds the former one, so no write is newly refused. With only the first, the admitted bulk would make the node refuse all writes until its flush.
- **Rejected:** 413 for a demand above the cache's capacity. The capacity is the free space plus the table files, so it also shrinks while something else fills the disk, and clients drop a bulk that gets 413.
- **Test:** `test_disk_demand.py`, the former expected failure, and `estimate_bounds_the_size_of_a_segment`.
- **Cost:** the estimate remains an upper one, and stored values count without their compression. A bulk whose files take most of the free space therefore still gets 429.
