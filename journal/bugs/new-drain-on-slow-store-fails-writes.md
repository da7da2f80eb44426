# A drain fails writes while all PUTs take seconds (open)

**Found by** the handover audit. With PUTs of 2 s on every node, drains, joins and splits paused writes for 12-20 s, with 503. `dd3df4c` was not compared.
In the simulation, with 4 nodes and PUTs of 2.5 s, 39 of 40 writes fail during a drain, and none without it.

**Cause.** A takeover needs the time of three PUTs, 7.5 s here, and the node's shards move one after another. A write waits for all its shards, and for at most 10 s.

**Failed attempt,** in 0.4.0, in which a node's shards move at once and 9-15 of the 40 writes fail. A handover saves one of the three PUTs, but both nodes give it up after 200 ms.
With 6 or 9 s for that, and for the forwarding of votes, a takeover took 5 s, and 4-10 writes still failed in each of the 4 seeds. It was not kept, because a former owner that fails in a handover would then delay its successor for that long.
The claim and the epoch's end are sequential PUTs of one object, and a write needs its own, so 7.5 s of a write's 10 s are the minimum. [Storing the end later](0.4.0/move-pauses-writes-with-key-limit.md) removes a safety rule.

**Test.** `known_issue_drain_fails_writes_while_all_puts_take_seconds`.
