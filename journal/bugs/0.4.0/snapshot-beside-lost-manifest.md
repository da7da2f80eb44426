# A snapshot or a restore never ends while a running owner cannot flush

- **Found by:** the operator's tools tester.
- **Symptom:** the store loses or corrupts a shard's manifest while its owner runs, and the shard turns red. After 170 s, a snapshot was still `IN_PROGRESS`, and a clone, `_flush`, `_forcemerge` and two restores to a time had no response. docs/snapshots.md says that a snapshot fails "after two minutes without progress: with a red shard" (SNAP-5), and the changelog that "every snapshot, deletion and restore ends". The same requests hang, except the restore to a flushed time, if the store answers the PUTs of history objects with 403 or those of table files with 500; health is green then. If the node is restarted after the loss of the manifest, the restore is answered and the snapshot ends. Beside a lost table file, the restore got 503 after 30 s and the snapshot failed after 120 s. 0.3.0 has it too.
- **Cause:** `Gateway::wait_for_goal` polls without a deadline while the owner answers `false`, and the owner records no job failure for these faults. `pin_snapshot` therefore never returns to `repeat_job`, which has the two minutes, and `flush_history` never returns to its check of `FLUSH_TIMEOUT`. By the code, the unpinned snapshot retains every later flush of the index meanwhile.
- **Fix:** the owner answers with the reason, both for a [missing manifest](missing-manifest-blocks-flush.md) and for a [stalled request](stuck-flush-keeps-health-green.md). So each attempt ends, and the two timeouts apply. A restore's error includes that reason.
  Each attempt logs a freeze, whose memtables stay meanwhile, so these attempts are up to 5 s apart.
- **Not built:** a deadline in `wait_for_goal`. It would also fail a large flush or merge that makes progress.
- **Tests:** `lost_manifest_of_a_running_owner_fails_the_requests_for_a_flush` and `stalled_upload_makes_health_yellow_and_fails_the_requests_for_a_flush` check a flush, a restore to a time and a snapshot in virtual time. The finder's tests took three minutes.
- **Cost:** a snapshot or restore continues up to 5 s after the fault has ended.
