# One bulk that exceeded the free space stopped all writes and deletes

**Found by** the tester of the rebuild and disk fixes: a cache of 40 MiB with 24 MiB of rows accepted a bulk of 35 MB. Its flush kept failing, and deletes got 429.

**Cause.** Admission depended only on what had been applied, so any headroom admitted a request of any size. In 0.3.0, deletes still passed.

**Fix.** From cluster version 5 on, an owner that cannot free space accepts deletes even if its flushes do not fit. The recovery in memory then frees their rows.

**Cost.** These deletes stay in memory and in the log until a flush fits.

**Open.** The bulk is still accepted, because a gateway does not know an owner's free space. Other writes get 429 until rows are deleted or space is added.

**Test.** `test_deletes_succeed_after_a_bulk_that_exceeds_the_free_space` in `tests/known_issues/test_open_rebuilds_and_disks.py`. `test_bulk_that_exceeds_the_free_space_blocks_no_later_write` is the expected failure.
