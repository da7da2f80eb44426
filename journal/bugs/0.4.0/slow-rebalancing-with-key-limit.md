# Shards still move 15 s after a fault on a store with a limit per key

**Open.** Found by the random simulation on a store with a limit per key and the latency of S3: first with seed 325, and after other changes of the schedule with seed 130, the only one of 224.
Health is green, but a shard is still being taken over when the 15 s for a recovery end.

**Cause (from the log of seed 130).** All three nodes restart after a split into 36 shards. The election takes 4.3 s, and the takeovers end 3 s later, with no shard on the third node.
Rebalancing then moves owners in successive rounds, some of them twice. Each handover takes 1.2-2.5 s on this store, and one is still running at the deadline.
It fails alike with and without the confirmation of epochs by renewals. Whether the shared commits of the manifest lengthen a handover was not measured.

**No fix was built.** A fix must reach the balanced placement in fewer rounds, or shorten a handover.

**No test.** `FRESHDEX_SIMULATION_SEEDS=20000` with the filter `on_each_store` runs 1,000 seeds.
A directed restart after one node's absence did not show it, with 36-72 shards on 3-5 nodes.
