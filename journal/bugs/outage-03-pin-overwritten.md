# After the loss of a node, new snapshots lacked shards

Found by the history audit. For a minute after one of five nodes was killed, new scrolls, points in time, changes by query and exports
got 404 or 400 through two of the survivors.

**Cause.** A read plan gives the only replica of a shard several assignments. Each sent a `Pin` with the same id, and the second replaced the first.

**Fix.** The plan of a pin merges each node's assignments. Merging on the holder instead would race with the first request's detaching,
count an export twice against its limit, and not help with a holder of the previous release.

**Test.** `snapshot_has_every_shard_after_the_loss_of_a_node` (simulation) failed on 3 of 10 seeds. There is no cost.
