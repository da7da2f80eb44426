# A drain timeout beside a slow node stops the searches of all indexes (open)

**Found by** the drains audit, as a regression of [moving all shards to a draining node](new-unwritable-owner-beside-draining-node.md). `dd3df4c` fails too.
One of two nodes reached `--drain-timeout` while the other's PUTs took 2.5 s. Searches of an idle index that the slow node had owned stopped for about 18 s.

**Cause.** `find_blocked_drain` also moves shards without writes, and the slow node must take all of them over again.

**Failed attempt,** in 0.4.0. The slow node counted as blocked only after a PUT of 10 s instead of 2 s. The expected failure no longer occurred, but three tests of a node that cannot write at all failed, with slow or failed calls for 10 s and 21 s.
Until a PUT is answered, nothing tells a slow node from such a one, so any threshold trades one case for the other. The move stays, because 53-67 bulks succeeded with it, and 8-9 without.

**Test.** `known_issue_drain_timeout_stops_searches_beside_a_node_with_slow_puts`, whose index has had writes.
