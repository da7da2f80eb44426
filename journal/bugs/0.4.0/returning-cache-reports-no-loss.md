# A cache that returns after a takeover reports no loss (open)

- **Found by:** the core tester.
- **Symptom:** an index has no standby on two nodes. The store loses the last segments of its log, with 10 of 20 acknowledged rows, and the owner is killed. The other node takes the shard over. The former owner restarts with its cache, which proves the loss, but 40 s later health is green with 10 rows. If that node returns before the takeover, the shard is red and names the segment. Without the loss all 20 rows are there. That breaks STORE-7. docs/guarantees.md says that a takeover asks only the members, but lists as unpreventable only a loss together with every proof. 0.3.0 has it too.
- **Cause:** only `take_over_shard` asks for cached positions, and `LogPositions::find_position` uses only those of an unsealed claim. Nothing compares a returning node's position with the manifest's `epoch_ends`. The takeover cannot wait for a dead node, so a fix could only report the loss.
- **Test:** `test_open_returning_cache_reports_no_loss.py`.
- **No fix was built.** The writes cannot be restored, because the later epoch has continued without them. A report needs a new message, since the returning node may hold no replica of the shard, and the protocol of version 5 was frozen.
