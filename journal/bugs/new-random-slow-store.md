# A store that is slow at random makes single nodes unhealthy

**Found by** the owners audit. With half of all PUTs delayed by 2-4 s, three nodes had 8 diagnoses in seven runs of three minutes.

**Cause.** One node's attempts are all slow by chance, while the others' recent PUTs were quick. [Cutting the history after a recovery](new-put-failure-after-store-stall.md) made that more frequent,
because such a store has quick periods by chance.

**First attempt.** The history was cut only after a stall of the whole store. Of 100 simulated faults of two minutes, 25 instead of 46 had a diagnosis. After shared slowness, a node's own fault was found up to 15 s late.

**Fix.** Hedges hid the store's slowness in the other nodes' figures, so no history of them could show it. The history of 15 s is gone, and the present is measured better:

- A node on which a later attempt completed 3 of the last 16 PUTs reports at least 3 s as its slowest PUT, and its quickest as the median (`store/put_latency.rs`). The threshold was [raised later](new-store-tail-hides-slow-node.md).
- While a probe is unanswered or PUTs need several attempts, up to 8 probes overlap, 100-400 ms apart. They are not all slow by chance.
- A slow median is compared with the others' current latency. Only a single PUT is compared with their slowest.

| Simulated fault of 2 minutes | Seeds | With a diagnosis before | After |
|---|---|---|---|
| 50% of the PUTs take 2-4 s longer | 64 | 17 | 0 |
| The same on two nodes | 16 | 2 | 0 |
| 30%, and 90% | 32 | 2 | 0 |
| 70% take 2-9 s longer | 16 | 14 | 0 |
| 50% fail | 16 | 1 | 0 |

A node whose PUTs fail, or take 0.75 s longer, from the end of a shared slowness was diagnosed after 1.4-3.4 s. A fault of only its WAL's PUTs, or of 80% of its PUTs, took 2.5-5.3 s.

**Tests.** `store_that_is_slow_at_random_for_minutes_moves_nothing` and `put_fault_after_shared_slowness_stops_delaying_the_others` failed before.
The unit test `slow_puts_are_compared_with_the_recent_past_of_the_other_nodes` required the late diagnosis. `shared_slowness_that_has_ended_delays_no_diagnosis` and `slow_put_of_one_node_is_compared_with_the_slowest_of_the_others` replace it.

**Cost.** While some node's PUTs exceed 250 ms, a node sends up to 10 probes a second instead of 2.5.
