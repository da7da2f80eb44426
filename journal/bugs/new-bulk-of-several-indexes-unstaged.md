# A large bulk for several indexes got 503 on a slow link

**Found by** following an untried lead. Of 20 MB for ten indexes over a link of 1.5 MB/s, some indexes' items got 503.

**Cause.** The size of each index's batch decided about [staging](new-bulk-never-commits-slow-link.md), although all of them share the link. The later prepares exceeded their age limit.

**Fix.** The other batches of the request count toward the threshold.

**Test.** `test_large_bulk_with_small_batches_for_several_indexes_commits` failed before.

**Cost.** Each batch of such a bulk takes at least one more round trip; not measured. One that waits 10 s behind the others gets 429.
