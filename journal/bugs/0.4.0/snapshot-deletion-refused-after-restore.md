# A snapshot could not be deleted right after its restore

**Found by** the tester of the backup fixes. After a restore from another bucket with `wait_for_completion=true`, the deletion of the snapshot got a 400, "is being restored".

**Cause.** The restore returned once its shards served. The deletion checks the catalog's record of the restore, which a later write of the catalog removes.

**Fix.** A restore from a repository ends when that record is gone. A deletion waits for the same condition if every shard of the restored index serves, which covers a client that waits for the cluster's health.

**Test.** `snapshot_is_deleted_right_after_its_restore`.

**Cost.** Such a restore returns one write of the catalog later.
