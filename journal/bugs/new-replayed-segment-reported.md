# A shard was red for a segment that `dd3df4c` had replayed (open in part)

**Found by** a tester of the seal markers, which had caused it. An upgraded owner sealed a log and stored the marker. The lost segment was put back, and a `dd3df4c` owner replayed it and drained to an upgraded standby.
All rows were present, but the shard was red and asked for the writes again.

**Cause.** The standby [recorded no end for that epoch](new-returned-segment-undoes-create.md), so the outdated marker counted as its end.

**Fix.** The takeover records that end, which overrides the marker. Where no end is recorded, the report says that the shard "may lack" the writes, and asks for a check of the rows.

**Test.** `segment_that_an_earlier_release_has_replayed_is_not_reported`.

**Cost.** A segment that returns while the `dd3df4c` owner already runs leaves the same objects, and is not reported either. A cold takeover never reported it.

**Open.** If the old owner flushes after the replay and stops before it deletes the segment, about 2 s later, the shard is still red. The log is then the same as for a segment that was never replayed, which must be reported.
`known_issue_segment_that_an_earlier_release_has_replayed_and_flushed_is_reported` shows it.
