# A stopped or jumping clock caused stale reads on any node

**Found by** the simulation, whose clock jump was then weakened so that it no longer moved the lease clock (TEST-1). The protocol audit reproduced it on real
processes: a gateway whose clock stood still during pauses of 0.2 s answered 11 to 43 stale GETs in about 25,000.

**Cause.** A gateway used a publication until it expired on its own clock, and a coordinator its last one until its lease ended on its own.

**Fix.**
1. A query waits for the answer to a request that its node sent after the query arrived. Queries that wait together share one request.
2. The coordinator answers once all voters have granted a heartbeat that was sent after the request arrived. A voter that has claimed the lease grants none.
   After 20 ms, a GET of the lease record can confirm it instead; otherwise a dead voter would stop all searches for 1 s.
3. A node with a slow link stops being a voter, unless it is the only one besides the coordinator.
4. A node that is not a voter counts at most 40 ms per poll toward the grace, so a forward jump cannot make it claim early.

No message changed. A dd3df4c voter grants the additional heartbeats, and a dd3df4c gateway gets a validity of 1 µs, so it asks for every query too. While a
dd3df4c node is the coordinator, its clock assumption applies.

**What remains.** The coordinator and [all its voters](new-all-voters-stale-read.md) can be paused together. The case of a [single node](new-sole-voter-stale-read.md) was fixed later.

**Model.** A model without clocks, outside the repository, holds for 2 nodes and 6 record versions, and for 3 nodes and 4 (47 million states). With 4 nodes it did
not finish in 5 minutes. It has a stale read without any one of: all voters, the voters of a pending PUT, a heartbeat or GET after the request, the GET's term, no
grant after a claim, a predecessor that has ended, and the grace.

**Tests.** `clock_faults.rs`. Without the fix, three of them had stale reads: a gateway's stopped clock, a replaced coordinator's, and a jump past the grace. The random
faults move the lease clock again, and also stop it. The script had 0 stale reads in 17,856. Real dd3df4c nodes were mixed with new ones in six steps, with either as
the coordinator, without a stale or failed request.

- `lease_clock_jumps_lose_no_write_and_reads_recover` became `clock_jumps_cause_no_stale_read_and_lose_no_write`, which reads during the jumps.
- `busy_gateways_choose_read_timestamps_without_waiting` (TEST-7) asserted the unsafe behavior. `concurrent_reads_share_their_requests_for_a_view` replaces it.
- The seeded defects `start-before-previous-end`, `response-before-start` and `acknowledgement-before-start` are deleted: no publication starts late any more. The
  last two waits remain only for a dd3df4c coordinator, and their defects have since been restored with `responses_wait_for_the_start_of_their_publication`.
- `grant-after-claim` and `no-lease-wait` were no longer caught, and have new tests.

**A mistake.** The first simulated stop made each timer sleep the lost time twice. Four of 6,000 random seeds then failed their liveness check.

**Cost.** 2,000 searches/s and 2,000 writes/s on 20,000 rows over loopback, three alternating runs of 8 s, on a machine with a load average of 30 to 47 on 32 cores.
The new build also had other fixes. Separate machines, where a query now waits for up to two more round trips, were not measured.

| | dd3df4c | With the fix |
|---|---|---|
| 3 nodes: mean wait for the read timestamp | 0.21-0.27 ms | 0.45-1.14 ms |
| 3 nodes: GET p50; p99 | 0.72-0.80; 1.9-5.3 ms | 0.90-1.83; 2.5-11.4 ms |
| 3 nodes: `control` threads | 0.34-0.35 cores | 0.41-0.62 cores |
| 1 node: GET p50 | 0.28-0.60 ms | 0.46-0.70 ms |
| 1 node: `control` thread | 0.02-0.04 cores | 0.09-0.10 cores |
