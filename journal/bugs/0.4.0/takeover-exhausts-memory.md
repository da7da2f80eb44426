# A takeover after one admitted bulk exhausts the new owner's memory

- **Found by:** the tester of the fixes to bulks and memory.
- **Symptom:** three nodes of 1 GiB hold an index of six shards without standbys. A bulk of 6.7 MB (500 rows of `search_as_you_type` text) is acknowledged, and two nodes are killed right afterward. The third exceeds its memory and is killed,
  again at its restart and in the retry, so the index stays quarantined. That was 2 of 2 runs without a delay of the store, of which one lasted until the retry. With two nodes and 5.8 MB, one failed node sufficed for one kill of the other; with 4.9 MB the survivor peaked at 940 MiB.
  With 1.1 MB, the takeover fits. With one standby per shard, 3.7 MB and one failed node of three, the peak was 701 MiB.
  [The doubled limit of one write](refused-chunk.md) has exposed this: the build before it refuses the bulk with 413, and peaked at 812 and 841 MiB in the same takeovers after bulks of 4.4 and 2.8 MB. 0.3.0 is killed too.
- **Cause:** each node admits a part of about half of its memory. A node that claimed the shards of others replayed all their unflushed batches at once beside its own memtables, and no reservation covered a replay.
- **Fix:** from cluster version 5, a replay into a newly opened table applies its batches in steps, and each step reserves the forecasts that its bulks have logged (`replica/replay_memory.rs`). A step that does not fit waits for the other replays, and runs alone if the node has nothing to flush.
  Otherwise the replica drops its table, and continues as an [owner without a table](../../lost-table.md) until its whole replay fits, at most 30 s after the last one was admitted. Large writes count the reservations too. No message or rule of the commit protocol has changed.
- **Wrong guesses, found by reading:**
  - Waiting for a flush between two replays. A flush is committed, and its memtables are released, only once the read timestamp has passed its freeze, and the waiting replay holds that back. An owner without a table does not.
  - Waiting before the takeover. The running replays need the votes of the waiting shards.
  - Deciding by the sum of a log's forecasts. Those of small bulks are bounds, so ordinary failovers would have been deferred.
  - Deferring a promoted standby too. The coordinator prefers an open replica to an owner without a table, so two nodes could exchange the shard forever.
- **Test:** `test_takeover_memory.py`, which exceeded the memory before. The survivor now peaks at 813-827 MiB in that case, and at 643, 804 and 924 MiB with 3, 12 and 48 shards.
  A temporary build of the simulation limited every replay and reported a shortage in 3 s of each 4, for 1,300 seeds. Two of them found [a bug of cancelled splits](cancelled-split-loses-writes.md). Another 123 ended in the check of a copied store, which does not repeat a read of a shard without a table.
- **Cost:** a deferred shard takes two more epochs, and is red until the others have flushed, for about 3 s in that test. Meanwhile requests that need it get 503 at once, as after the loss of a table file: an export fails, and a closed split is cancelled. A replay that fits only takes a lock per step.
- **Found later:** [a restarted node](restart-replay-exhausts-memory.md), [a new standby](new-standby-exhausts-memory.md) and [a replay beside a point in time](replay-beside-point-in-time.md) were not covered.
- **Not covered, and not reproduced:** the logs of all claimed shards are read at once. Three runs with one standby per shard peaked at 532-748 MiB.
