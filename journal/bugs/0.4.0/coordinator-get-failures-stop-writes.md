# Failed GETs on the coordinator stop writes for a minute (open)

**Open.** Found by a tester of this release's fixes. The store answered only the coordinator's GETs with 500, and completed its PUTs. Bulks got 504 for about 60 s, and health was green.
With slow GETs, every write took as long as a GET. Release 0.3.0 was not affected.

**Cause.** Since the [confirmation of epochs](rejected-coordinator-loses-write.md), the coordinator answers an owner only after a GET of its lease record. The owners' fallback, a GET of the manifest, failed on the coordinator too.
Its renewals succeeded, so it was not replaced.

**Attempt.** A successful renewal that started after the query also confirms the epoch, as it does a read. The conditional PUT shows what the GET shows: no other coordinator had claimed the record.

**Model.** The model of the confirmation, with a renewal that starts, takes effect and is answered at any times: 15,934 states without a vote behind the recorded end, and owners still vote if all GETs fail.
It fails if a renewal counts that started before the query, or that has no reply.

**Why it is not merged.** It passed the tester's test and 576 of 577 simulation tests. In seed 17 of `snapshots::copies_hold_under_random_faults`, a copy was still recovering 15 s after the faults.
Whether the change causes that, or only the schedule that shows it, is unknown.

**Test.** `test_open_coordinator_get_failures_stop_writes.py` is the expected failure.
