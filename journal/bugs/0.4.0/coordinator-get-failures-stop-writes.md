# Failed GETs on the coordinator stopped writes for a minute

Found by a tester of this release's fixes. The store answered only the coordinator's GETs with 500, and completed its PUTs. Bulks got 504 for about 60 s, and health was green.
With slow GETs, every write took as long as a GET. Release 0.3.0 was not affected.

**Cause.** Since the [confirmation of epochs](rejected-coordinator-loses-write.md), the coordinator answers an owner only after a GET of its lease record. The owners' fallback, a GET of the manifest, failed on the coordinator too.
Its renewals succeeded, so it was not replaced.

**Fix.** A successful renewal that started after the query also confirms the epoch, as it does a read. The conditional PUT shows what the GET shows: no other coordinator had claimed the record.

**Model.** The model of the confirmation, with a renewal that starts, takes effect and is answered at any times: 15,934 states without a vote behind the recorded end, and owners still vote if all GETs fail.
It fails if a renewal counts that started before the query, or that has no reply.

**The first attempt** passed the tester's test and 576 of 577 simulation tests, and was not merged: in seed 17 of `snapshots::copies_hold_under_random_faults`, a copy was still recovering 15 s after the faults.
The second attempt failed alike in seed 28. The cause was [in the restore](restore-waits-for-merge-backlog.md), and the confirmations had only changed the schedule.

**Test.** `test_failed_gets.py`. The seeded defect `epoch-confirmed-without-get` removes the wait for both requests.

**Cost.** None in a healthy cluster. While its GETs fail, a write waits for up to two renewals.
