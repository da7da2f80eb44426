# A running owner kept its part of a batch that two logs had lost

**Found by** the takeovers audit. Two logs lost the segments of one bulk, and only one owner was replaced. Searches then saw 11 of the 20 rows permanently, with green health.

**Cause.** A claimant waited for another log that ends before a cached position only if that shard had a new epoch. It sealed its own log without the batch, and the running owner later flushed its part.

**Fix** (`replica/log_check.rs`). That exception is removed: the claimant also waits for the log of a running owner.

**Test.** `takeover_keeps_a_batch_that_a_running_owner_has_committed` failed in 8 of 8 seeds without standbys. Its case with a standby passed before the fix too.
A draft assumed that the loss can always be accepted after a restart. In one seed, the running owner had written a segment after the gap (its trigger was not examined), so both shards stayed red. The test puts the segments back in that case.

The audit's script now ends with "health is not green after 60 s" (3 of 4 runs; in the other, both shards were taken over and no row was visible), because it only deletes markers, and the takeover waits.
A copy that also restarts the other owner, as docs/recovery.md now says, ends green with none of the 20 rows.

**Cost.** While a running owner's log lacks its end, the takeovers of the index by replicas that are not in sync wait, even if the lost batches had no other participant. The wait ends when the segments are back,
when that owner writes another segment (whose bounds then decide), or when it is restarted and its marker is deleted.
