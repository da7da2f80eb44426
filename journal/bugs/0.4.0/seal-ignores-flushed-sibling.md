# A shard seals its log although another shard's flush proves a loss, and the repair fails (partly open)

- **Found by:** the core tester.
- **Symptom:** 19 bulks write 760 rows to both shards of an index, and only shard 0 flushes. The node is killed and loses its cache, and the store loses both logs from the second bulk on. The index is red with a `repair-pending` marker, as promised. But after all objects are back and the marker is deleted, it stays red: a segment "commits a batch that the log of shard 1 was sealed without". After that reason's remedy, the index serves 273 rows, and with 6 shards 121 rows and green health. Acknowledged bulks are then lost in part, because shard 0 keeps what it has flushed. That breaks CORE-1, CORE-2 and STORE-8, and the proof "a batch that another shard has committed or flushed" in docs/guarantees.md. With the cache, the repair restores all 760 rows. 0.3.0 has it too. Random losses first showed it with a lost shared log, which one shard sealed although the replay points of four others were in it.
- **Cause:** `LogRequirements::read_shard` reports that another shard needs a repair only for an existing marker or a cached position. It does not compare the listing with that shard's own replay point. The takeovers start together, so shard 1 has read its requirements before shard 0 stores its marker. `flushed_through` proves a loss only if the remaining log has an undecided prepare, and the bounds were in the lost segments. So shard 1 seals. Another random run had the same outcome after other shards had lost their links, whose sections `read_shard` then does not read.
- **Fix:** a log that ends before its own replay point needs a repair too, so no other shard of the index seals. A replay point in a pool is not checked, and neither are lost links or [the other proofs](seal-beside-lost-outcome.md).
- **Test:** `test_flushed_sibling.py`.
