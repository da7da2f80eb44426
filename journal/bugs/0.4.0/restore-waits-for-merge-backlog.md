# A restore waited for the merge backlog of its source

- **Found by:** seed 28 of `snapshots::copies_hold_under_random_faults`, after [another fix](coordinator-get-failures-stop-writes.md) had changed the schedule.
- **Symptom:** a restored shard with one history object took 10 s to open, and the cluster was not green 15 s after a restart.
- **Cause:** since [a replay merges](restore-replay-fills-cache.md), its first flush ran every merge of the policy. Here those were 31, one after another, nearly all for files of the restore point.
- **Fix:** a replay merges only when the table's files have doubled in number or size, or space is short. The owner does the rest while it serves.
- **Test:** that random scenario. It has no directed test, and a later change of the schedule can hide the seed.
- **Cost:** while space is plentiful, a replay's files can reach four times the live size instead of twice.
