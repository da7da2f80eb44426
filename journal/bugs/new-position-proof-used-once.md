# An interrupted takeover discarded the cache's proof of a lost log end

**Found by** the replay audit. A log lost its end, and the first takeover met a kill, a wrong 404 or empty listings. The next attempt opened with 3 of 20 rows and green health.

**Cause.** A cached position counted only while the manifest named its owner, and the claim replaced that owner before the log was checked.

**Fix.** A claim keeps the earlier one in the manifest's `replaced_claim`. That is removed when the epoch's end is recorded, or after a repair marker is stored, so deleting the marker still accepts a loss, whichever caches have a position.

**Test.** `cache_proves_the_loss_after_an_interrupted_takeover` failed before. The audit's script passes with all three triggers.

**Cost.** An optional member of the manifest, and one PUT per repair. A takeover needs one GET fewer.
