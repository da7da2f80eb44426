# WAL segments that were put back in ascending order were lost

**Found by** an earlier review, documented as a known issue, and reproduced by the protocol audit. All segments of a log were removed, and put back oldest first. 1 of 31 acknowledged rows remained, with green health.

**Cause.** A shard sealed its log as soon as nothing proved a further loss. A log that is partly back has exactly the objects that an earlier crash would have left, so no rule on the objects and no delay can tell the two apart.
Garbage collection then deleted the segments that had returned after the seal.

**Fix** (`freshdex-wal/src/repair.rs`).
1. A claimant that finds several segments, the end of the log or the whole directory lost stores `wal/<epoch>/repair-pending` before it reports the loss. Nobody seals the log until the operator deletes that object.
   The loss must show in a listing, so wrong 404s store no marker. A single lost object with a witness needs none either, and heals as before.
2. The manifest records where each epoch was sealed. Segments that replace that seal, or whose `durable_end` is beyond it, are never collected. They make the shard red, and `inspect` reports them.

**A failed attempt.** The first version took "no manifest and no segment" for a lost directory. 4 of 2,500 random seeds then stayed red. In the one that was examined, a shard without any write had lost only its manifest.
The first owner now stores a second object, `created`, and the 2,500 seeds pass with the test unchanged.

**Two further proofs** came from a second attempt, which asked who else knows of a log's last segments.
1. Each replica keeps the position of its last durable prepare in a mapped file of its cache (`position_marker.rs`). A claimant whose log ends before it stores the marker.
   The record names the owner's process, so the cache of a diverged copy proves nothing. It counts [until a marker is stored](new-position-proof-used-once.md), so deleting the marker also accepts a final loss.
2. Any standby that had once followed its owner skipped the check against the other shards. One that lagged therefore sealed a truncated log, with green health. Only a standby that is in sync skips it now.

`cache_proves_the_loss_of_a_log_end` and `lagging_standby_checks_its_log_against_the_other_shards` failed before. The first proof costs one mapped page per replica.

**What remains, and why.** If neither an object nor the cache of a member proves the loss, the log is sealed early. Segments that return later are kept and reported.
- The early seal cannot be avoided. The claimant sees exactly what a crash before those segments leaves, and must open after such a crash. A further copy of the position is one more object that can be lost with the others.
  The claimant [asks the other members](new-repair-tears-batch.md). A node that is down or has not joined yet may still know the position, but a takeover must succeed without it.
- The late segments cannot be replayed once the shard has taken a write. A `_create` of one key can be acknowledged on both sides of the seal, and no order of the two gives both their answers. Replaying them in place [reverted later writes](new-late-segment-before-flush.md).
  A replay before the next write would need an agreement of all shards, since one of them may have gone on, and the idle flush after the takeover would end that period. It was not built.

`known_issue_segments_that_return_after_the_seal_are_not_replayed` shows it.

**Tests.** `segments_that_are_put_back_in_ascending_order_are_all_replayed` and `segments_that_are_put_back_after_the_seal_are_kept_and_reported` failed before the fix.
The tests that put back a whole log or directory now also require that the shard stays red, and then delete the marker.
The original reproduction does not delete the marker, so it ends with a red shard instead of 31 rows.

**Cost.** One more step in such a repair, one PUT when a shard is created, and an optional member of the manifest, which earlier builds ignore.
