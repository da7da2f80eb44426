# A shard that was lost before the upgrade from 0.1.0 opened empty

**Found by** the store audit. The lost shard held the only write of its index, and health was green.

**Cause.** The fix of [TOOL-9](tool-09-upgrade-unclaimed-shard.md) relied on the other shards to prove a write.

**Fix.** The conversion requires every manifest of an index whose shards were all assigned. It no longer estimates from times, because a write can follow an assignment at once.

**Tests.** `lost_shard_with_the_only_writes_does_not_open_empty_after_the_upgrade` failed before the fix.

**Cost and remainder.** TOOL-9 is open again, and its script fails: an interrupted creation leaves the same objects as this loss. Unlike in dd3df4c, that includes a stop within the first second.
