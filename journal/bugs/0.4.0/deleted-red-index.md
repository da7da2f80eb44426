# A deleted red index with a history blocks drains, while health and `inspect` show no problem (partly open)

- **Found by:** the operator tester.
- **Symptom:** an index with `history_retention` is red because WAL segments are lost. The operator deletes it, as when a restore replaces it. Health is green without `reasons`, and no shard is listed. But for the rest of the retention:
  - A node that owns one of its shards does not exit after SIGTERM. It had not after 60 s, on two of three nodes of a rolling restart; the limit is `--drain-timeout` (5 min).
  - `freshdex inspect` prints "no problem found" and exits with 0. Before the deletion it named the segments. docs/recovery.md promises the first damaged object of each log, which "includes the deleted and split indexes that a history ... retains".
  - A restore of the last state gets 503 "repair it", and names no object. That stays so after the segments are back, because a `repair-pending` marker remains, which neither health, `inspect` nor the error names. With the marker deleted, the restore had every row.

  0.3.0 has the first two too. Without a history, each node exits at once. A red index that is not deleted also holds up a drain for over 20 s, which docs/cluster-changes.md does not say, but health names it.
- **Cause:** a deleted index with a window keeps its owners until its manifests are terminal, which those of a red one never become. A drain waits for these shards, but `get_status` lists only `list_visible_indexes`.
  `RetiredIndexInspector` also takes such an index (`is_retired`), and never reads its log, although its last writes are only there.
- **Fix:** health is yellow, with a reason that names the index and the failure of its shard, which has the object or the marker. `inspect` reads the logs of a deleted index until its owners have flushed.
- **What stays:** a drain waits for a successor that serves, and a red shard has none. That holds for any red index. No fix was tried.
- **Test:** `test_open_deleted_red_index.py`.
