# Shards still move 15 s after a fault on a store with a limit per key (open)

**Open.** Found by the random simulation on a store with a limit per key and the latency of S3: first with seed 325, and after other changes of the schedule with seed 130, the only one of 224.
Health is green, but a shard is still being taken over when the 15 s for a recovery end.

**Cause (from the log of seed 130).** All three nodes restart after a split into 36 shards. The election takes 4.3 s, and the takeovers end 3 s later, with no shard on the third node.
Rebalancing then moves owners in successive rounds, some of them twice. Each handover takes 1.2-2.5 s on this store, and one is still running at the deadline.
It fails alike with and without the confirmation of epochs by renewals. Whether the shared commits of the manifest lengthen a handover was not measured.

Seed 230 of 300 showed it again on five nodes with many small indexes. Two shards moved to another owner and back, because the owners' totals were evened out while replicas still moved.

**Failed attempt.** The planner ran on 300 random placements of 11 indexes on five nodes, with three steps per takeover and two per opened standby.

| While a replica moves | Last step with a change: mean, maximum | Handovers | Returns to a former owner |
|---|---|---|---|
| As today | 18.5, 39 | 19.0 | 1.5 |
| Owners move only to even out their own index | 18.6, 39 | 13.1 | 0.1 |
| No owner moves | 18.7, 39 | 13.7 | 0.1 |

Both save a third of the handovers, and neither ends sooner, also if takeovers count as moves. So neither was merged. The duration probably comes from the replicas' own rounds: a shard has one move at a time, and an index one swap.
A fix must compute the final placement at once.

**Tests.** `known_issue_rebalancing_after_a_restart_needs_many_rounds` runs the planner alone. `FRESHDEX_SIMULATION_SEEDS=20000` with the filter `on_each_store` runs 1,000 seeds.
