# With a standby, an oversized bulk made the owner change every 3 s, and deletes got 429

**Found by** the tester of the last fixes, on two and three nodes with caches of 40 MiB. It was a regression: 0.3.0 changes the owner just as often, but accepts writes meanwhile.

**Cause.** The flush wrote until the disk failed. That error made the owner unhealthy, and the next owner failed alike. None lasted the 5 s after which it accepts deletes.

**Fix.** Such a bulk is [refused](large-bulk-exceeds-cache-forever.md). A flush that does not fit for another reason stops 1.25 MiB before the disk is full, so only the rule for blocked owners moves its shard.

**Tests.** `deletes_succeed_while_a_flush_exceeds_the_free_space_of_owner_and_standby` in the simulation, and `test_deletes_succeed_after_a_bulk_that_exceeds_the_free_space_of_owner_and_standby`.

**Cost.** If another program leaves a node some space, but too little for a flush, its shards move after 5 s as blocked ones, and no longer at the first error.
