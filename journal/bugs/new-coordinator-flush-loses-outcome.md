# A coordinator that could not send caused a 504 through another node

**Found by** `node_that_cannot_send_delays_requests_within_limits` (seed 2), when another fix shifted the simulation's random numbers. It was not reproduced on real processes.
A write got "shard 3 no longer remembers the outcome of the write", although a partitioned node must fail no request through the others.

**Cause.** An owner commits a flush once the coordinator has published that its batches are settled. A coordinator that still receives all reports does that for its own shards
without sending a message. It flushed a batch whose results had reached neither the gateway nor the standby. The standby then had to open that manifest, which has no results.

**Fix.** On the coordinator, a flush waits until a standby has received its batches, as it already did in a drain. The wait ends under memory pressure, and once 2 s of later timestamps are settled.

**A failed attempt.** Waiting only while the node's state names it as the coordinator left the failure, because the node learns of its successor before that has claimed the shard. The rule now lasts 2 s longer.

**Test.** `coordinator_that_cannot_send_loses_no_outcome_in_a_flush` fails in 3 of 64 seeds without the wait.

**Cost.** A flush on the coordinator can wait for the standby's next acknowledgement (40 ms), or for 2 s if all standbys of the shard lag. It was not measured under load.
