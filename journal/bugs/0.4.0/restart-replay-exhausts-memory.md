# A restarted node replays its own shards without a reservation, and exhausts its memory

- **Found by:** the tester of the memory limits.
- **Symptom:** two nodes of 1 GiB hold an index of two shards without standbys. A bulk of 5.3 MB (500 rows of `search_as_you_type` text) is acknowledged, both nodes are killed right afterward, and only one is started again.
  It replays both shards at once, exceeds its memory and is killed, again at its next start, and the index is quarantined. No replay is deferred. docs/recovery.md promises that a node "replays their unflushed writes within 80% of its memory".
  With 4.6 MB the node peaked at 950 and 1,004 MiB, and another index's writes got 429 for about 10 s. With three nodes and 6.7 MB it was killed in one run and peaked at 1,005 MiB in another. Only that last kill had a delay of the store.
  A node with a new id takes over the same two shards within its memory. 0.3.0 and the build before [the reservations](takeover-exhausts-memory.md) are killed too, so that fix is incomplete and has not caused this.
- **Cause:** a restarted node first opens its assigned replicas as standbys ("opened standby" precedes "took over shard"). Their takeover then has `ClaimedTable::Retained`, for which `become_owner` estimates no replay, although such a standby has applied nothing of the log.
  The replay of the other node's shard starts at the same time, finds the heap still empty, and is granted its reservation.
- **Fix:** a standby that has received nothing replays like a newly opened table. It does so only until its process has deferred that shard once, so two nodes cannot exchange a shard forever.
  The restarted node peaked at 641-648 MiB in four runs, whichever of its shards was deferred.
- **Cost:** as for any deferred replay. The promotion of a standby that has received a batch or a watermark is unchanged, and reserves nothing.
- **Test:** `test_restart_replay_memory.py`.
