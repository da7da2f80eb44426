# A running search read altered bytes after a file's copy was released

**Found by** the disk audit. 4 KiB of a copied index were zeroed on the disk, and the heap's growth released the copy during a search, which counted 7,939 rows instead of 8,000.

**Cause.** A read recorded no blocks of a copied file, and the release mapped the file under its slices.

**Fix.** A search or an export page during which any copy is released runs a second time, and then verifies copied files too, so it never runs a third time. The marking of removed text entries cannot be repeated, so it always verifies, as does the merge planner. Delaying the release until the reads end was rejected on paper: the heap needs the memory at once.
The first version reused the results of the shards that the first attempt had finished. That was found by reading, and has no test.

**Test.** `read_during_the_release_of_a_copy_fails_only_if_the_file_is_altered`.

**Cost.** A read during a release takes over twice as long. Removing text entries verifies blocks of copied files too. Neither was timed.
