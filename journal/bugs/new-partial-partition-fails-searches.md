# Searches fail in a partial partition, with green health

**Found by** the faults audit. A node reached the coordinator and no replica of a shard. `dd3df4c` does the same. The first form of `isolated_minority_is_never_elected_during_a_rolling_restart` had met this case by accident, and was changed to a full partition.

**Cause.** Reads are not relayed, and neither placement nor readiness reacts.

**Fix.** The coordinator relays calls, like the control messages before (`rpc/relay.rs`). A node pings a peer that leaves a call's probe unanswered, and relays new calls while
its pings get no answer. All messages of a call take one route, because a probe that overtook its request would end the call.

**Rejected, not built.** Failing the node's readiness check: clients without a load balancer would still get 503. Moving the replicas: that takes a download.

**Tests.** `search_succeeds_in_a_partial_partition` fails without the relay. So does `majority_serves_during_a_rolling_restart_in_a_partial_partition`, which is that first form.

**Cost.** It needs cluster version 3. The first call over each broken path can wait 1.5 s, after which a search starts again. Relayed replies use the coordinator's link.
