# After the loss of the coordinator's machine, searches now exceed their bound of 1.5 s (open)

- **Found by:** the tester of the last fixes.
- **Symptom:** three nodes hold an index of 6 shards with standbys, on a store of 20-40 ms. All packets of the coordinator are dropped, and it is killed. In 16 such losses in a row, the slowest search took 1.20-1.95 s, and more than 1.5 s in 10 of them, including all of the last 9. The build before the change, run at the same time, took 1.04-1.34 s. That breaks AVAIL-2: "searches take 1.5 s after a loss". No request failed, and writes stayed within their 3 s. **8ef50cea has caused it,** and 1e74fa10 exempts only a coordinator whose address refuses connections. "Trailing standby tears bulk" records the cost, but docs/guarantees.md still has the bound.
- **Cause:** the takeover waits for `RequirementReads::read_index`, which first asks the members for their positions, and only then reads each shard's manifest, listing and last segments.
- **Test:** `test_open_lost_coordinator_delays_searches.py`.
- **Why the fix stays:** it prevents a silent loss of writes.
