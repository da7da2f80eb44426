# A drain timeout beside a slow node stops the searches of all indexes (open)

**Found by** the drains audit, as a regression of [moving all shards to a draining node](new-unwritable-owner-beside-draining-node.md). `dd3df4c` fails too.
One of two nodes reached `--drain-timeout` while the other's PUTs took 2.5 s. Searches of an idle index that the slow node had owned stopped for about 18 s.

**Cause.** `find_blocked_drain` also moves shards without writes, and the slow node must take all of them over again.

**Attempts.** None was made. The move stays, because 53-67 bulks succeeded with it, and 8-9 without.

**Test.** `known_issue_drain_timeout_stops_searches_beside_a_node_with_slow_puts`, whose index has had writes.
