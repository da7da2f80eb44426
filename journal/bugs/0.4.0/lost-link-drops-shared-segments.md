# A lost link and its marker dropped segments that the shared log still had

**Found by** the logs tester. The store lost both objects, and the node restarted without its cache. The shard was green without 36 of 240 acknowledged rows, and `inspect` exited with 0.

**Cause.** A reader looked at a shared log only if a link or a marker led there. One event can lose both.

**Fix.** A takeover and `inspect` also read the index's shared logs, with the collector's walk of two objects per change of membership. A section whose `durable_end` passes the end of an unsealed epoch proves the loss
(`freshdex-wal/src/shared_proofs.rs`). If it passes a recorded end, as when the sections return without their link, shard 0 keeps and reports them. The collector had deleted those silently.

**Rejected.** A section alone as the proof: its link can have been in flight.

**Limits.** A standby that is in sync skips this read, like the other shards' logs; its own position is the proof. A first section has no proof until the next one, within 0.5 s.

**Tests.** `section_proves_the_loss_of_a_link_and_its_marker` and `sections_that_return_without_their_link_are_kept_and_reported`, each with a seeded defect, and `test_lost_segments.py`. The random simulation loses links with their markers.

**Cost.** One LIST and those GETs per node and index of five or more shards, in a takeover without such a standby. Not measured.
