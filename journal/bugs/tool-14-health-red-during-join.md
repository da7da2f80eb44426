# Health was red during a planned change of owner

**Found by** the operator audit. While a new node took over its shards, health was red for about 0.3 s, although every request succeeded.

**Cause.** Any shard without an active owner was red.

**Fix.** For up to 2 s, a shard whose former owner is still a replica is judged as if its owner were active. Its `reason` names the successor.
The simulation's `wait_until_green` also waits for that reason to end, so it means what it did.

**Tests.** `health_stays_green_while_a_new_node_takes_over_shards`, which failed before, and `handover_that_does_not_end_is_red`.

**Cost.** A handover that hangs turns red up to 2 s later.
