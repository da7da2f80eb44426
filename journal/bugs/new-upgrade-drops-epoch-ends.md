# A segment that returned after an upgrade was deleted without a report

**Closed in 0.3.0** by 54f6e1fb ("Name every segment behind a seal in health"), which ended its expected failure. The text below is from before that.

**Found by** a developer, from a lead. On MinIO, a log was sealed without its last segment, a `dd3df4c` node claimed the shard, and an upgraded node took it back.
The segment was put back over its seal. The owner deleted it and stayed green. Without the old node's claim, the shard kept it and was red.

**Cause.** `dd3df4c` writes the manifest without `epoch_ends`. A later takeover records only the epochs from the replay point on, so a segment of an earlier one looked obsolete. That also holds for the epochs that `dd3df4c` sealed itself.

**Fix.** An owner stores a [seal marker](new-segment-returns-just-after-seal.md) also for the first seal of each earlier epoch that the manifest lacks. Garbage collection takes the marker as that epoch's end:
it keeps and reports the segments, and writes the seal again after their deletion.

**Test.** `segment_that_is_put_back_after_an_upgrade_is_kept_and_reported` failed in 4 of 4 seeds. The run on MinIO now ends red, with the segment kept.

**Cost.** One PUT for each old epoch, once.

**Open.** A segment that returns between the old node's claim and the marker is not reported. A `dd3df4c` owner deletes or replays it, which no change of this release can prevent.
A later replay must not end at a marker either, because the old owner may have replayed the segment and acknowledged writes that depend on it.
`known_issue_segment_that_returns_before_the_upgrade_is_not_reported` shows it.
