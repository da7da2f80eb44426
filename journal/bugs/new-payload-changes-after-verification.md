# A script stored a value that had changed after its verification

**Found by** the disk audit. A bit flipped in a file without a copy while a script parsed a row of 4 MB, and the script stored 37.5 instead of 77.5.

**Cause.** `read_payload` verified an uncompressed payload once, and returned a slice of the mapping.

**Fix.** It decodes or copies the payload into the arena, and then verifies its blocks again. That includes copied files, whose copy can be released meanwhile.

**Test.** `payload_does_not_change_after_it_has_been_read`.

**Cost.** One more copy of each uncompressed payload that a patch reads from a file (not timed).
