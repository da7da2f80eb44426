# An unreadable manifest confirmed a segment that had overwritten its seal

**Found by** reading an [earlier fix](new-overwritten-seal-acknowledges-write.md), and reproduced in the simulation. A former owner read its own segment back, got a 404 for the manifest, and acknowledged a write that no node had.

**Cause.** Only a manifest with a later epoch stopped the owner. The reasoning was that nobody can claim a missing manifest, but it can be lost after the claim, and the 404 can be wrong.

**Fix.** Only a manifest with the owner's epoch confirms the segment. After a missing, corrupt or older one, the owner reports the object and reads it again each second, until the upload's timeout of 60 s ends the epoch.

**Tests.** `wrong_404_of_the_manifest_confirms_no_segment` lost a write in 4 of 8 seeds before the fix, and `missing_or_corrupt_manifest_confirms_no_segment` in 5 of 8.

**Cost.** A shard that is red for its manifest stops taking writes at the first segment that is read back.
