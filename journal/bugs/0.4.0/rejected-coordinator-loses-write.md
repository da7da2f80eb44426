# A replaced coordinator confirmed a segment in the place of a lost seal

**Found by** the model of [lost seals](../../lost-seals.md), and shown on five real nodes without a clock fault by the suspects tester. A firewall rejected the coordinator and one voter,
the store lost the successor's seal, and an acknowledged row was gone.

**Cause.** After a PUT, an owner asks the coordinator whether its epoch may have been sealed. The coordinator answered on its lease and one voter, but another voter can claim within the lease.

A review of the code found a second path. The takeovers of one node shared the seals that they had read from a shared log. If the store lost such a seal before another shard's claim, that shard's owner could vote for a segment behind the recorded end.
A read of the log beside the claim had the same gap.

**Fix.** The coordinator answers only after a GET of the lease record that started after the question has returned its own record. Leases and voters no longer count. Below cluster version 5 the coordinator may be older, so an owner reads its manifest instead.
Each takeover sees a shared seal in the store itself, after its claim.

**Model.** One slot of a shared log, two later epochs, a second term that starts at any time, and seals that are lost at any time: 3,862 states without a vote behind the recorded end.
It fails without the GET, with a GET before the question, with a cached seal, with a seal that was read before the claim, with two later epochs, and without the successor's answer.

**Rejected.** Letting every takeover create the seal would send dozens of PUTs to one key. One creates it, and the others read it.

**Tests.** `lost_seals::coordinator_and_a_voter_with_stopped_clocks_vote_for_no_segment_in_place_of_a_lost_seal` was the expected failure. `shared_logs::takeover_trusts_no_seal_of_an_earlier_takeover` failed before the fix.
The read beside the claim is covered only by the model. The seeded defect is `epoch-confirmed-without-get`.

**The tester's script** repeats its attempt in one process until a write is lost, and its second attempt cannot form a cluster, also with 0.3.0. Four attempts in separate processes each replaced the seal, and acknowledged nothing.

**Cost.** Each write waits for one more GET and its turn, which added 29 ms to the median of the local peak on a quiet host, and the coordinator sends up to 100 more GETs a second. Three simulation tests of latency and request counts allow for exactly that.
Until an upgrade is complete, each busy shard of an upgraded node sends a GET per segment.

**What the new schedules exposed.** An unhealthy coordinator released its lease before anybody claimed it, which delayed searches by 261 ms in `clock_jumps_cause_no_stale_read_and_lose_no_write`. It now asks a voter to claim first, like a drained one.
With a limit per key, a dip of the estimated median hedged PUTs that were not slow, and the store refused the hedges. They start later on such a store.
