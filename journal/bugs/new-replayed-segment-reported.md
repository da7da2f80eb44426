# A shard is red for a segment that `dd3df4c` has replayed (open)

**Found by** an audit of the seal markers, which had caused it. An upgraded owner sealed a log and stored the marker. The lost segment was put back, and a `dd3df4c` owner replayed it and drained to an upgraded standby.
All rows were present, but the shard was red and asked for the writes again.

**Cause.** No end is recorded for that epoch, so the outdated marker counts as its end. A segment that was never replayed leaves the same objects, and must be reported.

**Failed attempt.** The takeover recorded the end behind the segment. That [lost data silently](new-takeover-overrides-marker.md) in the other case, and was undone.
The report now says that the shard "may lack" the writes, and asks for a check of the rows.

**Tests.** `known_issue_segment_that_an_earlier_release_has_replayed_is_reported` and `known_issue_segment_that_an_earlier_release_has_replayed_and_flushed_is_reported`.
