# A clock for deletes

**Problem.** A remembered delete expired at its commit timestamp plus `gc_deletes`. Commit timestamps follow the coordinator's wall
clock and jump at each election. With `gc_deletes: 45s`, six restarts of the coordinator let version 5 revive a row that version 10
had deleted after 37 s; with a successor whose clock was 6 minutes ahead, after 4 s. A second, plain delete also replaced the
expiry of an external one, so 1 h became 60 s.

| Option | Result |
|---|---|
| Each replica uses its own monotonic clock | Rejected: an expiry takes a sequence number and decides later writes, so replicas and replays would diverge |
| The coordinator records each jump, and shards subtract them | Rejected: apply would depend on state outside the shard's log, and a successor cannot know how much of a jump was real time |
| Only freezes carry a time | Rejected: deletes would live up to 20 s too long, and `gc_deletes: 0s` would differ from OpenSearch |
| **The owner logs a steady time with each prepare** | Chosen. It costs up to 9 bytes per prepare |

The steady time continues from the highest value in the manifest and the log. The time from an owner's last record to the next
takeover is lost, because no clock that can be trusted covers it. That errs on the safe side. A prepare of the first release counts its
commit timestamp as its steady time, so stored expiries stay valid and the new clock starts where they were computed.

**Later writes.** The reported case was a second delete. Its relative is a row that is created again and then deleted without a version: the
external delete was forgotten just as early. An existing row therefore keeps the old expiry, but only while that is later than a new plain
delete's would be, so the reference workload stores nothing more.

**Other durations.** The age of a run and the merge lag still use commit timestamps. A jump makes one base merge early and overstates the lag
once, and changes no answer.

The seeded defect `expiry-by-commit-timestamp` restores the old rule. It fails 3 of the directed test's 4 seeds, 4-5 s after a delete with a retention of 120 s.
