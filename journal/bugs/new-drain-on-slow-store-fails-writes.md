# A drain fails writes while all PUTs take seconds (open)

**Found by** the handover audit. With PUTs of 2 s on every node, drains, joins and splits paused writes for 12-20 s, with 503. `dd3df4c` was not compared.
In the simulation, with 4 nodes and PUTs of 2.5 s, 39 of 40 writes fail during a drain, and none without it.

**Cause.** A takeover needs the time of three PUTs, 7.5 s here, and the node's shards move one after another. A write waits for all its shards, and for at most 10 s.

**Attempts.** None was made. Moving all shards at once would shorten the pause, but also hand them all to a target that turns out to be unable to write.

**Test.** `known_issue_drain_fails_writes_while_all_puts_take_seconds`.
