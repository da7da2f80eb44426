# A store with random delays made all nodes unready

**Found by** the protocol audit. With half of all PUTs delayed by 2-5 s, there were 8-10 diagnoses a minute, and at times no node was ready.

**Cause.** One node's oldest PUT was compared with 2 s of the luckier other node's. As a failure, that bypassed the limit on unhealthy nodes.

**Fix.** The reference is each other node's slowest PUT of 15 s. A node's PUTs fail only if none was answered in the last second, and it sends probes beside a slow one.
No node's PUTs are slow while most nodes have had similar ones. If more than half of the nodes, rounded up, are unhealthy, those without a current symptom recover at once.

**First attempt.** Without the rule about most nodes, 4 of 100 seeds still had a diagnosis. With it none has.

**Tests.** `store_that_is_slow_at_random_moves_nothing` (6 of 8 seeds failed before), `slow_puts_are_compared_with_the_recent_past_of_the_other_nodes` and
`failure_that_passes_from_node_to_node_leaves_one_ready`.

**Cost.** For 15 s after the store was slow for most nodes, a node whose PUTs really fail is found only after three times that latency, at most 15 s.
[A later fix](new-random-slow-store.md) removes the history, and that delay.
