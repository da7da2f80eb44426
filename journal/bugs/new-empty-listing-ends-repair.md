# A wrongly empty listing ended the repair of a shard without a flush

**Found by** the takeovers audit. The shard opened with 1 of 20 rows, although its `repair-pending` existed.

**Cause.** Only a listing shows the marker, and only a replay point proved an empty listing wrong.

**Fix.** Without a replay point, a takeover confirms an empty listing with one that must show a probe object.

**Test.** `empty_listing_does_not_hide_a_repair_marker` failed before. **Cost.** A PUT and a LIST in the takeover of a shard that has never been written.
