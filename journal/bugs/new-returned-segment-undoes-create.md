# After a rolling upgrade, a returned segment undid an acknowledged write

**Found by** an audit of the seal markers. `dd3df4c` sealed a log without its lost last segment, acknowledged a `_create` of that segment's row, and drained to an upgraded standby.
That node was killed before its first flush, and the segment was put back. After the restart the row had its old value, and health was green.

**Cause.** A standby's takeover recorded only the ends of the epochs from its own replay point on. The next cold takeover read an earlier epoch without a recorded end, and so replayed the segment.

**Fix.** A takeover also records the missing ends between the manifest's replay point and its own (`list_unrecorded_ends`). It takes a seal only if the listed segments lead to it without a gap, so an intact log replays as before.

**Test.** `segment_that_returns_after_a_rolling_upgrade_is_not_replayed`.

**Cost.** One more LIST in a standby's takeover, if the manifest lacks such an end.

**Limit.** A segment that returns [before the upgraded node's takeover](new-upgrade-drops-epoch-ends.md) can still be replayed.
