# Health stayed green beside a segment that had returned just after the seal

**Found by** the suspects tester. The shard lacked 10 acknowledged rows, and only a reason said that it "may lack" them. `inspect` exited with 0.

**Cause.** Such a segment [cannot be told](../new-segment-returns-just-after-seal.md) from an aborted PUT that MinIO finishes over a seal, and the doubt was resolved toward green.

**Fix.** Every warning of an owner makes its shard yellow, and `inspect` counts the segment as a problem. It is not red, because no write is lost in the other case, and red would stop a split.

**Limit.** The owner finds the segment with its next listing: 2 s after it starts, and then at its collection interval.

**Tests.** `segment_that_returns_just_after_the_seal_is_reported_until_it_is_deleted`, with a seeded defect, and `test_lost_segments.py`. Eight tests that required green with that reason now require yellow.

**Cost.** After MinIO's race, the shard is yellow until the operator deletes the segment.
