# A new shard's first owner was never replaced

**Found by** the protocol audit. A node without free inodes stayed healthy, and kept a new shard red beside an open standby.

**Cause.** Placement replaced a failed owner only after epoch 1, and the cache did not count a failed creation of the apply marker as a write error.

**Fix.** A [blocked takeover](outage-05-takeover-without-reads.md) is given up in any epoch, and the error is counted.

**Tests.** `first_owner_that_cannot_open_its_shard_is_replaced` and `entry_that_cannot_be_created_counts_as_a_write_error`. Both failed before.

**Cost.** None beyond that of the shared mechanism.
