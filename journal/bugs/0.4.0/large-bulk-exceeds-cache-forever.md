# One bulk that exceeded the free space stopped all writes and deletes

**Found by** the tester of the rebuild and disk fixes: a cache of 40 MiB with 24 MiB of rows accepted a bulk of 35 MB. Its flush kept failing, and deletes got 429.

**Cause.** Admission depended only on what had been applied, so any headroom admitted a request of any size. In 0.3.0, deletes still passed.

**Fix.** From cluster version 5 on, a write of 2 MiB or more [reserves](overloaded-shard-tears-bulk.md) its size and its forecast output on its owners' disks, and leaves half of the merge reserve. Otherwise it gets 429.
If flushes do not fit anyway, an owner that cannot free space accepts deletes, and the recovery in memory then frees their rows.

**Cost.** A bulk counts with its uncompressed size. Deletes on a full cache stay in memory and in the log until a flush fits.

**Tests.** `bulk_above_the_free_space_is_refused_and_blocks_no_later_write` in the simulation, and `test_bulk_that_exceeds_the_free_space_blocks_no_later_write`.
