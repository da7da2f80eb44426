# Queries missed an acknowledged write after a split's switch or a mapping change

**Found by** the history audit, on four real nodes; `dd3df4c` has it too. The PUT that stored a split's switch took effect while the coordinator got no reply from the store, and the
shard's owner missed the coordinator's messages for 0.7 s. A write through the owner got 200, and gets through the other nodes returned the old row for 0.6-0.7 s.

**Cause.** A node without heartbeats reads the state from the store, so it can have a definition that the coordinator does not yet know to be durable. Its own shards accepted its writes, and the
coordinator already published the hidden children as writable. Queries still followed the coordinator's catalog, and read the parents.

**Fix.** A gateway sends a batch only once a publication has the version of its definition. That covers a switch, a mapping change, an alias change and a new index. The publication that acknowledges the batch is a later one.

**Wrong guess.** The second test first added a field, and passed without the fix: the first batch of a new schema goes to every shard, and another owner refused it. It now changes `_meta`.

**Tests.** Before the fix, `children_acknowledge_no_write_before_queries_follow_the_switch` had a stale read in 1 of 16 seeds, and `write_with_a_new_mapping_is_not_acknowledged_before_queries_have_it` failed in 8 of 8.

**Cost.** In that fault, the node's writes to the index wait until the coordinator has the store's reply.
