# With a standby, an oversized bulk makes the owner change every 3 s, and deletes get 429

**Open.** Found by the tester of the last fixes. It breaks STORE-13 as docs/operations.md states it: deletes pass once the owner cannot free space. The [fix of 46f2afc4](large-bulk-exceeds-cache-forever.md) was tested on one node.
**0.3.0** changes the owner just as often, but accepts every delete and write meanwhile.

**Symptom.** Two or three nodes have caches of 40 MiB, and a shard with a standby has 24 MiB of rows. After a bulk of 35 MB, owner and standby swap about every 3 s for all 75 s of the observation.
Deletes pass only briefly after some swaps, and on three nodes none passed for 28 s. Health is often green meanwhile, and at the end named only `cache_failed` nodes, without the advice to delete rows. No row was lost.

**Cause**, read from the code. The failing flush sets `has_cache_failure` only on the owner. So that node is an unhealthy minority and loses the shard, and the next owner's flush fails alike.
Deletes need `has_permanent_disk_shortage`, which `wait_for_exhaustion` sets only after about 5 s as owner. No owner lasts that long, so the recovery in memory cannot start either.

**Possible fix.** Do not count a flush that exceeds the free space as a cache failure, so that only the rule for blocked owners moves the shard, with its back-off.

**Test.** `test_deletes_succeed_after_a_bulk_that_exceeds_the_free_space_of_owner_and_standby`. It passes on one node, and on two with a bulk that fits.
