# A standby's takeover overrode a seal marker, and a restart reverted a write

**Found by** the epochs audit, as a regression of [recording skipped ends](new-returned-segment-undoes-create.md). A segment replaced a marked seal while `dd3df4c` owned the shard, which then drained to an upgraded standby.
Health stayed green. The segment was deleted, or a restart replayed it and reverted an acknowledged `_create`.

**Cause.** `list_unrecorded_ends` recorded an end behind that segment, and a recorded end overrides the marker.

**Fix.** It omits an epoch in which a segment has replaced a marked seal.

**Test.** `segment_that_returns_under_an_owner_of_an_earlier_release_is_kept_and_reported` failed in 4 of 4 seeds before the fix.

**Cost.** The [false report of a replayed segment](new-replayed-segment-reported.md) is open again.
