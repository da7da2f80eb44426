# A draining node did not take the shards of the only other node, which could not write

**Found by** the failover audit. In an idle cluster of 2 nodes and 6 shards, one node's PUTs began to fail only below `indexes/`, and the other one drained.
The three shards that were handed over returned, but no write succeeded until the fault ended. `dd3df4c` fails too.

**Cause.** The faulty node had no diagnosis when the drain started, and was the active owner of three shards. The planner removed their draining standbys at once, and gave a draining node no new replica.
The same happened if all of the node's PUTs failed.

**Fix.** If the only staying node is unhealthy and has a PUT of over 2 s, and a draining node without slow PUTs owns a shard that it cannot hand over, the staying node counts as blocked for all its shards (`find_blocked_drain`).
The draining node becomes their standby if it has the cache space, and then their owner. It gets a replica only while it has another one, so no finished drain resumes. With two staying nodes the rule never applies.

**Insufficient attempt.** Requiring the draining node to be an active owner failed in 3 of 8 seeds, in which it did not become one while the other shards were stuck. A takeover of 2 s without a slow PUT now counts too.

**Tests.** Both `draining_node_takes_the_shards_of_the_only_other_node_*` failed in 8 of 8 seeds before. On real processes, 63 of 105 bulks failed with either fault, and now none does.

**Cost.** The draining node downloads those shards, and hands them over again after the fault, which made the drain up to 10 s longer in the simulation. If it reaches `--drain-timeout` first, they have no active owner until the fault ends.
The rule needs cluster version 3.
