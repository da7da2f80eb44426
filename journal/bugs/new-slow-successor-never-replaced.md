# A new coordinator never replaced an owner that could not write to its index

**Found by** the nodes audit, as a gap in [an earlier fix](new-storeless-owner-never-replaced.md). The coordinator was killed while the PUTs of its shard's standby failed only below `indexes/`. The index stayed red beside three healthy nodes.

**Cause.** That node's probes succeeded, so it was diagnosed as slow. Only for an owner without the store did the planner not await the shard's size.

**Fix.** No size is awaited from any unhealthy owner that has not finished its takeover after 1 s.

**Failed attempt.** Without that second, a new coordinator also copied shards whose takeover was about to finish. Seed 6 of `clock_jumps_cause_no_stale_read_and_lose_no_write` showed that:
it then failed on a search of 251 ms, in a run in which the unhealthy coordinator resigned.

**Test.** `new_coordinator_replaces_a_successor_that_cannot_write_to_its_index` failed before.

**Cost.** The chosen node is not known to have the cache space.
