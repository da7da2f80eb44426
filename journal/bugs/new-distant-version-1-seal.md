# A seal of release 0.1.0 falsely proved a loss

**Found by** reading, and reproduced by the operator audit. After a failover under 0.1.0 with a live former owner, an index with rows stayed red after the upgrade.

**Cause.** An object of version 1 was taken to prove all segments up to 64 positions before it, which is the writer's limit. A claimant writes up to 128 seals at once.

**Fix.** A seal of version 1 proves only the segments 128 or more positions before it.

**Test.** `version_1_seal_proves_only_the_segments_before_its_window` failed before the fix.

**Cost.** None.
