# Deleting segments that had replaced a seal left the log without one

**Found by** the store audit. The operator followed the red reason, and a restart before the next flush left the shard red for the seal.

**Cause.** Nothing wrote the seal again, and the replay point was still before it.

**Fix.** An owner that finds such segments flushes, which moves the replay point past them and stores `epoch_ends`. Garbage collection creates each recorded seal that is absent. The reason asks for a flush before the deletion.

**Tests.** `segments_that_are_put_back_after_the_seal_are_kept_and_reported` had restored the seals itself. It now deletes the segments and requires the seal, and failed before the fix. Two further cases restart without a requested flush.

**Remainder.** A takeover between the return of the segments and that flush read them in place of the seal, until a [later fix](new-late-segment-before-flush.md).
