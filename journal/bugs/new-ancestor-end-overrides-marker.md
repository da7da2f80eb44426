# After an upgrade, a returned segment at a split parent's seal marker is deleted

**Closed in 0.3.0** by 54f6e1fb ("Name every segment behind a seal in health"), which ended its expected failure. The text below is from before that.

**Found by** the markers audit. An upgraded owner marked a seal and split the index. A `dd3df4c` node claimed the children, the lost segment was put back, and the next upgraded owner deleted it with green health.

**Cause.** `list_terminal_ends` ignores markers, and records an end behind that segment.

**Attempts.** None was made. An epoch's first marker could be its end, at the cost of a false report for a segment that `dd3df4c` has replayed.

**Test.** `known_issue_segment_at_a_marker_of_a_split_parent_is_deleted_after_an_upgrade`.
