# A restore succeeded with a shard that could not open

**Found by** the snapshots tester. With a lost table file, a restore reported no failed shard, and every search got 503. From another bucket, the request never returned.

**Cause.** `wait_for_restore` checked only that the index was writable, which an owner without a table satisfies, and had no way to fail.

**Fix.** `gateway/restore_outcome.rs` succeeds on a confirmed view in which every shard has a table and a replica to read. It fails with the shard's reason once an owner has reported an error for 15 s. Clones and restores to a time share it.

**Test.** `restore_fails_if_a_shard_cannot_open`.

**Cost.** A waiting restore fetches the cluster's status every 2 s. After the error the index remains, red, until it is repaired or deleted.
