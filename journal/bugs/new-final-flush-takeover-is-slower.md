# On a slow store, replacing an owner takes longer than its final flush

**Found by** the drains audit, as a regression of the [limit of 2 s](new-split-waits-for-stalled-uploads.md). Every request took 0.3 s, and one owner's uploads 2.3 s. A write got 503 during a split; before, it took 8 s.

**Cause.** The takeovers and a second final flush need about 26 sequential requests. The limit ignores their latency.

**Fix,** in 0.4.0. The limit is 25 times the recent median of the node's WAL PUTs, between 2 and 10 s. Up to a latency of 80 ms it is unchanged.

**Test.** `owner_keeps_its_final_flush_if_a_takeover_on_a_slow_store_takes_longer` was the expected failure.

**Cost.** On a slower store, an owner with a backlog whose uploads fail is replaced later: after 2.5 s at a median of 100 ms, and 7.5 s at 300 ms.
