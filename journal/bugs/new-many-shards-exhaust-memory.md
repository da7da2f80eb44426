# A fast load of many shards exhausted a node's memory

**Found by** the upgrade tester. An import of 1M rows of 2 KB into 16 shards killed a node of 4 GiB, in 3 of 3 runs and on dd3df4c.

**Cause.** Flushes and write pressure followed each shard's own memtables. Nothing bounded their sum.

**Fix.** A node's replicas share a limit of a quarter of its memory, and at least 256 MiB. The large ones flush from a quarter of that limit on, and delay writes from half of it.
Dividing `--memtable-mib` by the replica count was rejected: on a node with 1,000 replicas, one ordinary bulk would have closed its index's write window.

**Test.** `unflushed_writes_of_many_shards_stay_within_the_limit_of_their_node`. Without the limit, its logs reach 24 MiB instead of at most 4 and 10.

**Cost.** Smaller flushes on small nodes. A standby with less memory than its owner delays writes until the owner's next flush.
