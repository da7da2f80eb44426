# A store that delays only WAL PUTs makes the only owner unhealthy

**Closed in 0.3.0** by 472b6bcc ("Blame a node for the store only after a paired comparison"), which ended its expected failure. The text below is from before that.

**Found by** a fixer, in the simulation, while testing [unhedged probes](new-store-tail-hides-slow-node.md). With one shard on three nodes, 60% of all WAL PUTs took 2-4 s longer for a minute.
All of 12 seeds had a diagnosis, with and without those probes. It was not tried on real processes.

**Cause.** Nodes without a shard measure the store with probes below `cluster/`, which were prompt. That looks like a fault of the owner's WAL PUTs alone, which must move its shard.

**No fix was tried.** A peer would have to write into the shard's log directory to tell the two apart.

**Test.** `known_issue_store_that_delays_only_wal_puts_makes_the_only_owner_unhealthy`.
