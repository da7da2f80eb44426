# Health is green without any standby after the loss of two of three nodes

- **Found by:** the operator tester.
- **Symptom:** three nodes have an index with the default `number_of_replicas`. Two are killed, at once or 3 s apart. Within 4 s the last node reports `green`, without `reasons`, although no shard has a standby, and `_cat/indices` shows `green` with `rep` 1.
  It stayed so for the 80 s that were measured. Prometheus fired `FreshdexNodeDown`, and `FreshdexStandbyMissing` was not pending.
  docs/api.md says that the default is "1, if there is a second node or one was lost within 10 minutes". With two nodes and one killed, health is yellow, so the larger loss gives the better health. A script that waits for `green` before it stops the next node continues. 0.3.0 has it too.
- **Cause:** `count_desired_replicas` (`coordinator/status.rs`) counts the lost nodes through `get_cluster_size`, the size for a quorum. A minority that takes over starts with its own size there. `count_recent_losses` still knows both nodes, as `freshdex status` shows.
- **Fix:** health expects at least as many nodes as have failed within 10 minutes.
- **Test:** `test_health_after_losses.py`.
