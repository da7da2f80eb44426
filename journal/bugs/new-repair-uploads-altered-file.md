# The repair of a missing object could upload altered bytes

**Found by** the disk audit, by reading. It was not reproduced on a real node.

**Cause.** The upload read the mapped file and verified it afterward. That suits a flush, whose manifest follows, but a repaired object is in a manifest already, and has the right size from then on.

**Fix.** The repair copies each chunk, and verifies the copy before it sends it.

**Test.** `repair_uploads_no_chunk_that_is_altered_meanwhile`.

**Cost.** A repair uploads one chunk at a time.
