# A seal at an outdated marker hides the loss of a replayed segment

**Closed in 0.3.0** by 54f6e1fb ("Name every segment behind a seal in health"), which ended its expected failure. The text below is from before that.

**Found by** the markers audit, as a regression of the seal markers. A `dd3df4c` owner replayed a segment that had replaced a marked seal, and the segment was lost again.
An upgraded standby took over and was killed before its first flush. The row and a later patch were gone, and health was green. Without the marker, the shard is red.

**Cause,** from reading. No end is recorded for the epoch, so `restore_seals` fills the gap at the marker, and the next replay ends there.

**Attempts.** None was made. `restore_seals` could skip an end that only a marker gives until the replay point has passed it. The markers stay, because the losses that they report need fewer faults.

**Test.** `known_issue_owner_seals_a_lost_segment_at_an_outdated_marker`.
