# A shard logged steps without end after a failed rebuild

**Found by** the writes tester. An idle shard uploaded about 12 WAL segments per second until its next write.

**Cause.** A shard adopts a schema only with a batch, so it kept planning the step that had failed.

**Fix.** It plans no step for pending fields that the newest definition has ended. The task of a completed rebuild makes every shard adopt its end.

**Test.** `rebuild::effects::pass_stops_once_the_catalog_has_ended_its_rebuild`.

**Cost.** After a failure or a cancellation, the pending values keep their space until the shard's next write, as before.
