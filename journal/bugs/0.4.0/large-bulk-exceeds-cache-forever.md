# One bulk that exceeded the free space stopped all writes and deletes

**Found by** the tester of the rebuild and disk fixes: a cache of 40 MiB with 24 MiB of rows accepted a bulk of 35 MB. Its flush kept failing, and deletes got 429.

**Cause.** Admission depended only on what had been applied, so any headroom admitted a request of any size. In 0.3.0, deletes still passed.

**Open.** No fix has been tried.

**Test.** `test_deletes_succeed_after_a_bulk_that_exceeds_the_free_space` in `tests/known_issues/test_open_rebuilds_and_disks.py`.
