# A write gets 504 when a partitioned coordinator flushes its shard

**Found by** the ledger audit, in 5 of 6 attempts with `_flush`. The coordinator owned all shards of an index, was cut off from its peers, and flushed in the 0.5 s before it resigned.
A write through another node got "shard 0 no longer remembers the outcome of the write". It was not applied, and nothing was lost. `dd3df4c` does the same.

**Cause**, from reading. The isolated coordinator stops waiting for the silent standby after 250 ms and advances `settled_through`, so its own owner commits the manifest. The successor opens that manifest,
and knows no outcome before its flushed timestamp, which is after the write was sent.

`node_that_cannot_send_delays_requests_within_limits` later showed the same with a periodic flush, when another fix shifted the simulation's random numbers.

**Fix.** On the coordinator, a flush waits until a standby has received its batches, as it already did in a drain. The wait ends under memory pressure, and once the batches are 3 s old, so a slow standby delays a flush by no more.
An index without standbys can still get the 504; the availability bounds need one.

**A failed attempt.** Waiting only while the node's state names it as the coordinator left the failure, because a node that still receives learns of its successor before that has claimed the shard. The rule now lasts 3 s longer.
Measuring the age of a batch by its timestamp failed too, because an election can advance the timestamps by any amount.

**Not built.** `settled_through` could wait for the voters. An idle index is published again only after a report, so such a wait could block a flush indefinitely.

**Tests.** Without the wait, `flush_of_an_isolated_coordinator_fails_no_write` fails in 12 of 12 seeds, and `coordinator_that_cannot_send_loses_no_outcome_in_a_flush` in 3 of 64.
`coordinator_flushes_an_idle_shard_whose_standby_receives_nothing` checks the limit of the wait.

**Cost.** A flush on the coordinator can wait for the standby's next acknowledgement (40 ms), or for 3 s if all standbys of the shard lag. It was not measured under load.

**A regression.** The election audit found that the wait also held the final flush of a split, for which all writes to the index wait: 3.6 s instead of 0.6 s with a standby that lags 4 s.
A closed parent now flushes at once (`lagging_standby_does_not_delay_the_final_flush_of_a_split`). A lagging standby is more common than a partition at that moment, and the 504 loses nothing.
Delaying the closing while a standby lags was not built, because a split could then wait indefinitely.

**The final flush,** in 0.4.0. That left the 504 if the coordinator was cut off just as a split closed its shard. Pings tell the two faults apart: a standby that lags answers them. The final flush now waits 0.5 s for a standby,
in which a broken path shows, and the full 3 s only if no standby is reachable. `coordinator_isolated_in_the_final_flush_of_a_split_fails_no_write` was the expected failure, and passes at all 48 points of the split.
A lagging standby of the coordinator's shard now adds up to 0.5 s to the split's pause. A partition while that standby lags by more can still cause the 504, which needs two faults and was not tested.
