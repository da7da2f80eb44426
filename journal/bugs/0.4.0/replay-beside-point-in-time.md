# A takeover's replay exhausts the memory beside a point in time (open)

- **Found by:** the tester of the memory limits.
- **Symptom:** each of two nodes of 1 GiB owns one index without standbys. Each index gets a bulk of 2.7 MB (500 rows of `search_as_you_type` text) and then a point in time, and one node is killed before the flushes are uploaded.
  The survivor defers the replay and flushes its own shard, but its heap stays at about 500 MiB. It then replays all the same, refuses another index's writes with 429, exceeds its memory and is killed (3 of 3 runs).
  docs/recovery.md promises that a node "replays their unflushed writes within 80% of its memory". Without the points in time the survivor peaks at 623 MiB.
  The build before [the reservations](takeover-exhausts-memory.md) is killed too, so that fix is incomplete and has not caused this. 0.3.0 was not run.
- **Cause:** a point in time or scroll keeps the memtables of its snapshot after their flush. `wait_for_replay_memory` sees no due flush, and lets the replay run alone although `reserve_replay` has found that it does not fit.
  Nothing ends the snapshot or waits for it, although its loss costs only a 404, and the kill loses it too.
- **Not tried:** releasing the node's pins before such a replay. The estimate of a replay can be far too high, so ordinary failovers could end scrolls, exports and changes by query, and the last cannot start again.
- **Test:** `test_open_replay_beside_point_in_time.py`.
