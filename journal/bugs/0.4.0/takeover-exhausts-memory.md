# A takeover after one admitted bulk exhausts the new owner's memory (open)

- **Found by:** the tester of the fixes to bulks and memory.
- **Symptom:** three nodes of 1 GiB hold an index of six shards without standbys. A bulk of 6.7 MB (500 rows of `search_as_you_type` text) is acknowledged, and two nodes are killed right afterward. The third exceeds its memory and is killed,
  again at its restart and in the retry, so the index stays quarantined. That was 2 of 2 runs without a delay of the store, of which one lasted until the retry. With two nodes and 5.8 MB, one failed node sufficed for one kill of the other; with 4.9 MB the survivor peaked at 940 MiB.
  With 1.1 MB, the takeover fits. With one standby per shard, 3.7 MB and one failed node of three, the peak was 701 MiB.
  [The doubled limit of one write](refused-chunk.md) has exposed this: the build before it refuses the bulk with 413, and peaked at 812 and 841 MiB in the same takeovers after bulks of 4.4 and 2.8 MB. 0.3.0 is killed too.
- **Cause:** each node admits a part of about half of its memory. A node that claims the shards of others replays all their unflushed batches beside its own memtables, and no reservation covers a replay. The claims are presumably replayed at once, without a flush between them; that was not confirmed in the code.
- **Not tried:** a fix must limit the memory of concurrent replays. A lower limit per write would refuse the default chunks again.
- **Test:** `test_open_takeover_exhausts_memory.py`.
