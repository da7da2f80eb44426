# During an upgrade, a node without the store refused every read and stayed ready

- **Found by:** the tester of the fixes to reads and imports. [The confirmation of reads](all-voters-stale-read.md) has caused it.
- **Symptom:** beside nodes of 0.3.0, a new node without a replica lost the store. Each search got 503, while readiness was 200 and health green.
- **Cause:** below version 5, a gateway reads the lease itself, and a GET that never returns counts toward neither.
- **Fix:** after 100 ms without its GET, the gateway asks the coordinator to reply after its next renewal, which 0.2.0 and 0.3.0 do for writes. That conditional PUT starts after the read, so it shows what the GET shows.
- **Rejected:** failing the readiness, which leaves the reads refused, and takes every node out of service in a store outage.
- **Test:** `test_upgrade_readiness.py`, which no longer accepts a failed readiness.
- **Cost:** such a read waits for up to three renewals.
