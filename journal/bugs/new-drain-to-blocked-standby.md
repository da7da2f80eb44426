# A drain to a standby that cannot read the store stops writes

**Found by** the faults tester. Writes stopped until a third node had downloaded the shard.

**Cause.** `choose_successor` omits the draining node, which still has the shard open.

**Fix.** A draining node with the shard open replaces an owner that is blocked, cannot PUT or is gone. It then keeps the shard until a third node serves it, or the standby's exclusion ends.
The tester's script now shows a pause of 2.1 s instead of 18.6 s.

**Tests.** `draining_node_replaces_its_successor_that_cannot_read_the_store` failed before. `draining_node_keeps_its_shard_until_another_node_can_take_it_over` covers two nodes, and no standby.

**Cost.** With two nodes, such a drain takes at least the exclusion period of 30 s.
