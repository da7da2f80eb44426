# A fast load of many shards exhausted a node's memory

**Found by** the upgrade audit. An import of 1M rows of 2 KB into 16 shards killed a node of 4 GiB, in 3 of 3 runs and on dd3df4c.

**Cause.** Flushes and write pressure followed each shard's own memtables. Nothing bounded their sum.

**Fix.** A node's replicas share a limit of a quarter of its memory, and at least 256 MiB. The large ones flush from a quarter of that limit on, and delay writes from half of it.
Dividing `--memtable-mib` by the replica count was rejected: on a node with 1,000 replicas, one ordinary bulk would have closed its index's write window.

**Test.** `unflushed_writes_of_many_shards_stay_within_the_limit_of_their_node`. Without the limit, its logs reach 24 MiB instead of at most 4 and 10.

**Cost.** Smaller flushes on small nodes.

**Regressions of the first version,** found by the owners audit and the replay audit.

| Effect | Fix | Test |
|---|---|---|
| A standby with less memory than its owner closed the write window until the next timed flush | It asks its owner to flush | The last seed of the test above |
| During an upgrade it did so too, and counted as slow | Below cluster version 3, a standby obeys only the limits that an old owner has | The audits' scripts |
| A load of 16 shards gave a small index 429 | The share for write pressure is per index | `load_of_many_shards_does_not_delay_a_small_index` |

A lagging standby exerts no pressure, so it is reopened at 1.5 times the node's limit.
