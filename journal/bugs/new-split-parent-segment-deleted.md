# After an upgrade, a segment that returned to a split parent's log was deleted

**Found by** an audit of the seal markers. `dd3df4c` sealed a log without its lost last segment and split the index. The segment was put back after the upgrade. The coordinator deleted it, and health stayed green.

**Cause.** `dd3df4c` writes a manifest without `ancestors[].epoch_ends`, and no takeover restored them. The first child and the coordinator skip an ancestor without them.

**Fix.** The first descendant's takeover lists such an ancestor's log and records its ends (`restore_ancestor_ends`). Each is the first seal after the epoch's last remaining segment, so no segment that was replayed is reported.

**Tests.** `segment_that_returns_to_a_split_parent_after_an_upgrade_is_kept_and_reported` and `first_descendant_matches_for_every_split_factor`.

**Cost.** One LIST per such ancestor, once. An ancestor's shard count is not stored, so with a count such as 6 a second descendant can check the same log, and then turns red with the first.

**Limit.** A segment that returns [before that takeover](new-upgrade-drops-epoch-ends.md) is still deleted.
