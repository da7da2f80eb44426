# Concurrent staged writes delayed each other without a timeout

Found by the bulks audit, as two regressions of [staging](new-bulk-never-commits-slow-link.md). Twelve bulks of 5 MB over a link of 1.5 MB/s all took 36-38 s.
With the store and one owner paused, 40 staged bulks got their 503 after 21-50 s.

**Cause.** Each chunk took one of two permits per owner, without a deadline, so uploads alternated. After a failed upload the write timeout started again.
The fixed window of 512 KiB also limited links with a long round trip.

**Fix.** The uploads to an owner run one at a time, in arrival order. One that waits for the write timeout gets 429, or 503 if the owner is unreachable.
One whose chunk fails for 10 s gets 503. The window is what the owner confirmed in the last 200 ms, between 128 KiB and 4 MiB.

| Case (after the fix: a debug build) | Before | After |
|---|---|---|
| The twelve bulks | First answer after 36 s | Four commit in 3.8-13.4 s, eight get 429 after 10 s |
| 4 MB/s for 30 s, clients with a timeout of 12 s | 3 commits, 33 timeouts | 32 commits, no timeout |
| The 40 bulks during the outage | 503 after 21-50 s | 503 after 10-12.3 s |
| 90 MB at a round trip of 50 ms | 9.8-11.7 s | 2.0-2.8 s |

The first attempt kept chunks of 256 KiB. At 150 kB/s their calls time out, so a bulk of 300 kB got 503 that had committed inside its prepare after 20 s. With 64 KiB it commits in 3.3 s.

**Tests.** `concurrent_large_writes_commit_in_arrival_order_until_the_write_timeout` and `large_writes_to_an_unreachable_owner_are_refused_during_a_store_outage`
(simulation) failed without the fix. `staging_window_grows_on_a_link_with_high_latency` covers the window; it also passed before, when there was no timeout.

**Cost.** A transfer of over 10 s makes the gateway's other staged writes of that index to that owner get 429. Small writes wait behind about 200 ms of chunks.
