# A draining node does not take the shards of the only other node, which cannot write (open)

**Found by** the failover tester. In an idle cluster of 2 nodes and 6 shards, one node's PUTs began to fail only below `indexes/`, and the other one drained.
The three shards that were handed over returned, but no write succeeded until the fault ended. `dd3df4c` fails too.

**Cause,** from reading. The faulty node has no diagnosis when the drain starts, and is the active owner of three shards. The planner removes their draining standbys at once, and gives a draining node no new replica.

**No fix was tried.** Counting an active owner as blocked would find no standby to replace it. A fix has to copy shards to a draining node, which changes when every drain ends.

**Test.** `known_issue_drain_leaves_shards_on_their_only_other_node_that_cannot_write`.
