# A store that is slow at random makes single nodes unhealthy (open)

**Found by** the owners tester. With half of all PUTs delayed by 2-4 s, three nodes had 8 diagnoses in seven runs of three minutes.

**Cause.** One node's attempts are all slow by chance, while the others' recent PUTs were quick. [Cutting the history after a recovery](new-put-failure-after-store-stall.md) made that more frequent,
because such a store has quick periods by chance.

**Partial fix.** The history is cut only after a stall of the whole store. Of 100 simulated faults of two minutes, 25 instead of 46 have a diagnosis or a moved shard, as many as without any cut.
`slow_puts_are_compared_with_the_recent_past_of_the_other_nodes` again requires 10 s without a diagnosis.

**Cost.** After a period in which the store was slow for all nodes without a stall, a fault of one node's PUTs is again found up to 15 s later.

**Open.** The other 25: `known_issue_store_that_is_slow_at_random_for_minutes_makes_a_node_unhealthy`. Not tried: applying the rule of `SlowPuts`, that most nodes must be far quicker, to `PutFailure`.
