# Two flipped bits cancelled in a payload's checksum

**Found by** the disk audit. In a file without a copy, a price of 729.35 was read as 329.75, and a patch of another field stored that permanently.

**Cause.** The stored checksum is a sum of words without positions. The in-memory block checksums covered only the entries of a stored segment.

**Fix.** They cover the whole segment. Each use of a payload verifies its blocks and those of its entry. A scan of all vectors verifies only before each use, because a second pass would read a file beyond memory from the disk again.

**Test.** `flipped_bits_that_cancel_in_the_stored_checksum_are_detected`.

**Cost.** No format change. The checksums take 1/256 of the size of sources and vectors in memory, and opening such a file takes one more pass (not timed).

**Second fix.** Such a scan missed a change between the verification of a vector and its scoring. It now copies the blocks of each vector that it needs, verifies
the copy and scores that. The test is `scanned_payload_does_not_change_after_its_verification`. This costs one copy per vector of a file without a copy in memory (not timed).
