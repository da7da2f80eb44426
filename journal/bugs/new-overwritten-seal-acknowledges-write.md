# A former owner acknowledged a segment that had overwritten its seal

**Found by** the logs audit, with a proxy that imitates [MinIO's race](new-aborted-put-overwrites-seal.md). A bulk got 200, and no node had its 20 rows.

**Cause.** The former owner repeated its PUT, got a conflict, read its own content back, and counted the segment as durable. Its successor had ended the epoch before that position.

**Fix.** After such a read, the owner also reads the manifest. A claim precedes every seal, so a later epoch there stops the owner, and the successor's log decides the batch.

**Test.** `former_owner_acknowledges_no_segment_that_has_overwritten_its_seal` lost a write in 3 of 8 seeds. Two tests of the WAL now expect the new outcome for a repeated upload.

**Cost.** One more GET when a repeated, hedged or duplicated PUT of a segment meets its own copy.
