# A split deleted segments that a red shard had reported

**Found by** the logs audit. A shard was red for 8 segments that had been put back after its seal. A split deleted them, and the index was green without their rows.

**Cause.** The children do not check their parent's log, and its collection keeps only seals.

**Fix.** A split does not close the parents while an owner reports a failure.

That was not enough, in three ways:
- The operator audit restarted the owner while the split waited. The new owner reports nothing until its second check, so the split went on, and all 30 segments were deleted.
- A segment that returned just before the split, or at any time after it, was deleted without a report.
- The split also deleted an [aborted PUT over a seal](new-aborted-put-overwrites-seal.md). Its position was then free, and a paused former owner could have appended there.

**Second fix.** The first child inherits its parent's `epoch_ends`, and those that the parent had inherited. Its garbage collection checks these logs like its own: it reports such segments, and writes a seal again once they are deleted.
The coordinator keeps them when it collects an ancestor, and `inspect` names them.

**Tests.** `split_waits_while_a_parent_reports_segments_that_were_put_back` failed before the first fix. `segment_that_is_put_back_around_a_split_is_kept_and_reported` and
`split_keeps_an_aborted_put_that_has_overwritten_a_seal` failed in all seeds before the second.

**Cost.** An optional member of each of the manifest's `ancestors`, and in the first child one listing per collection for each ancestor that has had a takeover.
A `dd3df4c` node drops the member when it claims the child, and a `dd3df4c` coordinator deletes the segments.
