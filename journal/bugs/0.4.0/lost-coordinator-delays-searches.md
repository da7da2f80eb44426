# After the loss of the coordinator's machine, searches now exceed their bound of 1.5 s (open)

- **Found by:** the tester of the last fixes.
- **Symptom:** three nodes hold an index of 6 shards with standbys, on a store of 20-40 ms. All packets of the coordinator are dropped, and it is killed. In 28 such losses, about 7 s apart, the slowest search took 1.08-1.95 s, and more than 1.5 s in 18. The first loss of each cluster was within the bound. The build before the change, run at the same time, took 1.03-1.34 s. With 3 or 4 shards, which share no log, searches took 0.94-1.18 s, and with 5 up to 1.83 s. That breaks AVAIL-2: "searches take 1.5 s after a loss". No request failed, and writes stayed within their 3 s. **8ef50cea has caused it,** and 1e74fa10 exempts only a coordinator whose address refuses connections. "Trailing standby tears bulk" records the cost, but docs/guarantees.md still has the bound.
- **Cause:** the takeover now waits for `RequirementReads::read_index`. From 5 shards on, that includes `read_section_proofs`, whose `find_shared_garbage` reads the objects of each shared log one after another, one per change of its membership. That fits the growth with each failover: these takeovers took 0.3-0.4 s at first and then 0.5-1.1 s, against 0.2-0.3 s before. The reads were not traced.
- **Test:** `test_open_lost_coordinator_delays_searches.py`.
- **Why the fix stays:** it prevents a silent loss of writes. docs/guarantees.md now states the longer time.
