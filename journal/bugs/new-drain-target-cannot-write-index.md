# A drain handed a shard to a node that could not write to its index

**Found by** the failover audit. One node drained while another one's PUTs failed only below `indexes/`. The index took no writes for 60 s, or for over 150 s without standbys.
If that node was the coordinator, searches failed too. `dd3df4c` recovers in 2 s.

**Cause.** The new owner is diagnosed as slow, and not as without the store. `can_succeed_owner` lets a draining standby replace only a blocked owner or one without the store,
and no other standby was added, because the draining one counted as a healthy replica.

**Fix.**

- Once an unhealthy owner's takeover has lasted 1 s, a draining standby no longer keeps the shard from being copied to another node. This also holds during an upgrade.
  Without that second, the drain did not finish in `drain_does_not_wait_for_a_straggler_to_recover`.
- An unhealthy owner counts as blocked once its takeover has lasted 1 s and one of its PUTs 2 s, if a draining standby is open and its PUTs are prompt, which needed [a correction](new-slow-store-blocks-drain.md).
  That standby takes writes again, and the owner's exclusion keeps it from handing the shard back.
- The probe that precedes another handover to an excluded node includes a PUT.

A slow takeover alone is not enough, because a drain to a node whose PUTs are only slow would then never finish.

**Tests.** `store_faults/drain_targets.rs` covers 2, 3 and 5 nodes, with and without standbys, and the coordinator as the target. Three of its tests failed before, with slow or failed requests until their end after 26 s.
Now the last such request starts 2.0-4.4 s after the drain. `test_drain_target_that_cannot_write_to_the_index_is_replaced` shows it on real processes.

**Cost.** Without a third node, the drain lasts until the fault ends or `--drain-timeout`, also if the target's PUTs only take over 2 s. It retries after 30 s, 60 s and so on, and each retry pauses writes for about 2.5 s.
If only the target's WAL PUTs fail, the probe succeeds, and the retries begin after 3 s.

In a cluster of two, the target [at first kept the shards that it already owned](new-unwritable-owner-beside-draining-node.md).
