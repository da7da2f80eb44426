# A store stall used up `gc_deletes`

- **Found by:** the core tester.
- **Symptom:** with `gc_deletes` of 10 s and a stall of 12 s, an older external version revived a row just after its delete was acknowledged.
- **Cause:** a delete expires by the steady time of its prepare, and the steady clock kept running until the acknowledgement. Another shard's stall delays that too.
- **Fix:** the owner keeps its clock below each batch's expiry until `gc_deletes` after the index's read timestamp has passed the batch. The clock also stops while a batch has waited for a second, because a successor does not know those limits. Only the logged values differ, so replays and older replicas are unaffected.
- **Rejected:** stopping the clock during every commit, which stops it for good under load; adding 20 s to every expiry, which changes a logged operation's meaning.
- **Tests:** `retention_counts_from_an_acknowledgement_that_a_stall_has_delayed`, with the seeded defect `expiry-from-prepare`, and those in `commit/steady_clock.rs`.
- **Cost:** under continuous writes, the clock loses one commit's duration per `gc_deletes`, or per minute if that is less. While every commit takes over a second, it advances by a second per commit. Deletes then expire later.
- **Remains:** the clock of a successor can be ahead by the commit's duration, up to a second, less the time of the takeover. A `gc_deletes` below a second still counts from the prepare.
