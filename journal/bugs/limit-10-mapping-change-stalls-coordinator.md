# Adding thousands of fields caused elections

**Found by** the catalog audit. The limits audit found it too, with one `PUT _mapping` for 60 indexes.

**Cause.** The coordinator merged mappings on its control loop, in a time that was quadratic in the field count. The control threads also encoded and decoded the
catalog, for the store and for each peer, and it shared a connection with the heartbeats.

**Fix.** Fields are found by hash. That alone still left elections, because 60 wide indexes are large also in linear time. So the size of a catalog no longer occupies a control thread:
- Merges run on the catalog pool, in order per index, and again if the definition has changed meanwhile.
- Catalog objects above 1 MiB are encoded and decoded there too.
- A state is announced without definitions above 1 MiB. A node requests them on the read lane, where replies are sent in parts. This needs cluster version 3.

**Test.** `large_mapping_change_causes_no_election`, which reached term 5 with only the first step.

**Cost.** A large change takes one more round trip, and a node has two more threads.

**Regressions of the first version,** found by the election audit. Each has a test in `catalog_progress.rs` that failed before.

| Effect | Fix |
|---|---|
| It used the query pool, so queued searches delayed new fields and failovers by 9-27 s | A pool of its own |
| Alias changes restarted a long merge without end | A result is installed if the mapping is unchanged |
| A node on a link of 0.5 MB/s never received a part of the reply in time | It reads the state from the store if the call fails |
