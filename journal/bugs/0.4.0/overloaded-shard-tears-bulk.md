# An overloaded shard left other clients' bulks incomplete

**Found by** the histories tester: while eight clients patched the titles of large rows, over a quarter of another client's small bulks were applied only in part.

**Cause.** At its limit of amplification, a shard refused every operation of a committed batch, however cheap.

**Fix.** From semantics version 5, it refuses only patches and scripts that need a large row. The others are applied, and what they cost beyond their allowance is charged to a
reserve of a sixteenth of the limit. Cheap operations take nothing from it.

**Test.** `overloaded_shard_applies_the_operations_that_need_no_large_row`. In the reproduction, all 251 small bulks are whole.

**Open.** A bulk of the expensive operations themselves can still be partial, and so can any bulk once expanding documents or slow scripts have used the reserve, or once a batch has returned
16 MiB of sources. A shard learns these costs only in apply, after the commit. Refusing a bulk whole needs a second round between its shards.
