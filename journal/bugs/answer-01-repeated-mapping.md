# A repeated change of a mapping returned before every node used it

Found by the catalog audit and the history audit. Two clients sent the same `PUT _mapping`. The second got 200 at once, and its next row
stayed out of the new field.

**Cause.** The gateway acknowledged a change that its own definition had already, without the coordinator, which alone waits for the other
nodes. Settings had the same shortcut. A repeated alias change reached the coordinator, but did not wait for former owners to be fenced.

**Fix.** Every change goes to the coordinator, which waits for each index that it addresses.

**Tests.** `unchanged_mapping_is_acknowledged_by_the_cluster`, and `repeated_settings_change_returns_only_once_every_member_uses_it` (simulation).

**Cost.** A change without effect takes a write of the cluster state, and gets 504 after 20 s if a shard has no owner.
