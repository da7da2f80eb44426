# A new coordinator never replaced an owner without the store

**Found by** the ledger audit. The coordinator was killed while its shard's standby lost the store. That standby became the owner, and the index stayed red beside three healthy nodes.

**Cause.** A coordinator copies a shard only once an owner has reported its size. This owner never finished its takeover, and counted as neither failed nor blocked.

**Fix.** No size is awaited from an owner that cannot write to the store. In the audit's script, writes now succeed after 2.5 s, and after 2.9 s in its other variant.

**Test.** `new_coordinator_replaces_a_successor_that_has_lost_the_store` failed in 8 of 8 seeds before.

**Cost.** As for a shard without an owner, the chosen node is not known to have the cache space.
