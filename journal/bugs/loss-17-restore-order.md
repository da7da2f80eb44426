# WAL segments that were put back in ascending order were lost

**Found by** an earlier review, documented as a known issue, and reproduced by the protocol tester. All segments of a log were removed, and put back oldest first. 1 of 31 acknowledged rows remained, with green health.

**Cause.** A shard sealed its log as soon as nothing proved a further loss. A log that is partly back has exactly the objects that an earlier crash would have left, so no rule on the objects and no delay can tell the two apart.
Garbage collection then deleted the segments that had returned after the seal.

**Fix** (`freshdex-wal/src/repair.rs`).
1. A claimant that finds several segments, the end of the log or the whole directory lost stores `wal/<epoch>/repair-pending` before it reports the loss. Nobody seals the log until the operator deletes that object.
   The loss must show in a listing, so wrong 404s store no marker. A single lost object with a witness needs none either, and heals as before.
2. The manifest records where each epoch was sealed. Segments that replace that seal, or whose `durable_end` is beyond it, are never collected. They make the shard red, and `inspect` reports them.

**A failed attempt.** The first version took "no manifest and no segment" for a lost directory. 4 of 2,500 random seeds then stayed red. In the one that was examined, a shard without any write had lost only its manifest.
The first owner now stores a second object, `created`, and the 2,500 seeds pass with the test unchanged.

**What remains.** If no node sees the loss, because nothing proves it or because the first segment is back before the first takeover, the log is still sealed early. That is now reported, and cannot be undone: later writes have the same sequence numbers.
`known_issue_segments_that_return_after_the_seal_are_not_replayed` shows it.

**Tests.** `segments_that_are_put_back_in_ascending_order_are_all_replayed` and `segments_that_are_put_back_after_the_seal_are_kept_and_reported` failed before the fix.
The tests that put back a whole log or directory now also require that the shard stays red, and then delete the marker.
`known8_restore_order.py` does not delete the marker, so it ends with a red shard instead of 31 rows.

**Cost.** One more step in such a repair, one PUT when a shard is created, and an optional member of the manifest, which earlier builds ignore.
