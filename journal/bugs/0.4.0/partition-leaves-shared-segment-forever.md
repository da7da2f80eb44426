# After a partition, health warned of lost writes, and a segment kept deleted rows

**Found by** the logs tester. A node was cut off from the store for 20 s, and then repeated a PUT whose object had been replayed and collected.

**Cause.** `has_replaced_earlier_seal` takes a last segment that is dated after its seal, and that the seal's `durable_end` does not cover, for one that release `dd3df4c` has replayed in place of a seal.
Every seal of a shared log has `durable_end` 0, and a handover's seal precedes the reply for its last segment.

**Fix.** The check is skipped if the end is recorded and the segment is shared or has format version 3. `dd3df4c` cannot read those, so the claimant that recorded the end has replayed the segment. It is then ordinary garbage.

**Rejected.** Raising the seal's `durable_end` would falsely prove a loss.

**Tests.** `repeated_put_of_a_replayed_segment_causes_no_warning` has a shared log, a failover and a handover, and a seeded defect. `test_lost_segments.py` has the partition.
`segment_that_returns_before_the_upgrade_is_reported` imitates `dd3df4c`, and now writes that release's segments.

**Cost.** None.
