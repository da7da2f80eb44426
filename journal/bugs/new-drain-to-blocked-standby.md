# A drain to a standby that cannot read the store stops writes

**Found by** the faults audit. Writes stopped until a third node had downloaded the shard.

**Cause.** `choose_successor` omits the draining node, which still has the shard open.

**Fix.** A draining node with the shard open replaces an owner that is blocked, cannot PUT or is gone. It then keeps the shard until a third node serves it, or the standby's exclusion ends. Without a third node, it tries the standby again after 3, 6, 12 s and so on.
The audit's script now shows a pause of 2.1 s instead of 18.6 s.

**Tests.** `draining_node_replaces_its_successor_that_cannot_read_the_store` failed before. `draining_node_keeps_its_shard_until_another_node_can_take_it_over` covers two nodes, and no standby.

**First attempt.** It lacked those retries, so a fault of 3 s delayed a drain on two nodes by 30 s: `drain_to_the_only_other_node_ends_soon_after_its_fault`.

**Second attempt.** Each failed retry paused writes for about 2 s, and the two-node limit of `draining_node_keeps_its_shard_until_another_node_can_take_it_over` was raised from 0.5 to 3 s for that,
which the owners audit reported. The limit is 0.5 s again, with which 4 of 4 seeds failed. A retry now waits until the standby has read the manifest and listed the log within 1 s (`coordinator/takeover_probe.rs`).

**Cost.** A retry still pauses writes for about 2 s if the probe does not show the fault, or when the exclusion itself ends after 30, 60, 120 s and so on.
