# On a slow store, replacing an owner takes longer than its final flush (open)

**Found by** the drains audit, as a regression of the [limit of 2 s](new-split-waits-for-stalled-uploads.md). Every request took 0.3 s, and one owner's uploads 2.3 s. A write got 503 during a split; before, it took 8 s.

**Cause.** The takeovers and a second final flush need about 26 sequential requests. The limit ignores their latency.

**Attempts.** None was made. The limit stays, because it is better at latencies up to 80 ms, and if uploads fail. It could scale with the store's latency.

**Test.** `known_issue_takeover_on_a_slow_store_takes_longer_than_the_final_flush`. No write fails in it without that limit.
