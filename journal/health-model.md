# The health model

## Problem

One half-broken node stopped or throttled the whole cluster, beside a healthy standby, and health stayed green:

| Fault on one node | Result | Why it was missed |
|---|---|---|
| 100 ms added to its packets, at the full peak | 250,000 writes/s fell to 14,000-20,000 | Only queueing delay above 120 ms counted, and its link pressure shrank every gateway's window |
| Its PUTs fail or take 0.8 s longer | No writes, or 0.9 s each | The store probe was a GET, and any answer counted |
| Its cache disk is full | Every write got 429 | Nothing looked |
| A standby lost 5 of 8 cores | Its memtables refused all writes for minutes | It applied batches in time; only its downloads lagged |

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Which round trip? | The median of 2 s of pings, with unanswered ones at their age; then the median over observers | A mean or a high percentile: healthy machines stall for 400 ms in consecutive seconds. The minimum over observers: in the simulation it picked an idle link, and missed a gateway with packet loss |
| What shows packet loss? | Late pings that pings on other connections overtake, on most of a node's connections | The median round trip alone: in the simulation it missed a gateway that lost 20% |
| Who observes an idle node? | Every node pings its three successors by id | Only peers that send it messages: a node that refuses writes would look recovered |
| What is a PUT compared with? | The other nodes' slowest PUT of 2 s | Their median: when a store outage begins or ends, nodes notice at different times |
| What do nodes without PUTs measure? | Probe PUTs to every endpoint, only while some node's PUTs exceed 250 ms | Constant probes, which cost PUTs on an idle cluster |
| What is a full disk? | A failed write in the last 3 s, or under 1 MiB free | A fraction: a healthy node runs with 2 GiB of 24 free |
| How do verdicts survive a resignation? | They are part of each publication | The stored state: a coordinator with slow PUTs would need two more of them |
| Whose link shrinks the write window? | Most owners' links, or that of an owner with more than its share of shards | Any owner's, which was the fault. None: [congestion](congestion.md) shows the collapse of a neighbor with two shards |

Unless a row names the simulation, its alternative was rejected by reasoning and not built.

## Results

Simulation, six nodes, two seeds per role: the start of the last request through another node that took over 200 ms (writes) or 80 ms (searches).

| Fault | Coordinator | Owner | Standby |
|---|---|---|---|
| 100 ms of delay | 3.5 s | 3.3 s | 3.0 s |
| 20% packet loss | 3.8 s | 3.4 s | 1.0 s |
| Bandwidth limit | 3.8 s | 3.4 s | 3.0 s |
| Stopped 90% of the time | 4.5 s | 3.1 s | 3.0 s |
| PUTs 0.8 s slower | 3.3 s | 2.7 s | No effect |
| Failing PUTs | 1.9 s | 1.4 s | No effect |
| Full disk | 1.0 s | 1.1 s | No effect |

With 100 ms on both replicas of a shard, a third node owned it after 4.2-6.0 s, and after 3.0-4.5 s with the second version.

## Second version

| Question | Chosen | Rejected |
|---|---|---|
| What shows a loss of 5%? | `TCP_INFO` of the peer connections: retransmissions less the duplicates that the peer reports, in each direction, without the worst path | Late pings, the first version: they missed it at the full peak. All retransmissions: on healthy VMs 1,591 of 1,593 were spurious |
| What about bursts? | A sample of 100 ms counts at most 7% | Dropping the worst samples, which leaves nothing of a light load's evidence |
| How fast? | 1 s of pings and 1.5 s of confirmation | 2 s and 2 s, with which the p99s were back only after 7 s |
| A node returns after its removal | It is unhealthy for 3 s and owns nothing for 30 s | A failure timeout of 1.8 s for all nodes, the first version: a kill then delayed writes by 2.2 s |
| A store stall ends later for one node | No PUT or lag verdict for 6 s after most nodes had no answer for 2 s | Counting slow PUTs as a stall: a slow store would hide a node whose PUTs fail |
| A relapse | Doubles the recovery period | Quadrupling it: random simulations were not green 15 s after their faults |

Wrong guesses that the simulation corrected:

- An unhealthy node refused writes at the first slow ping. A node that returns from a pause always has some, so that now needs its own confirmation.
- Lower margins for an unhealthy node made slow PUTs count as failing ones.
- A slow node's chunk limit of 1 also applied to files of a few KiB, so its standbys fell behind. Small files are now exempt.

## Open

- A node that is slow only under load looks healthy without it, and relapses. Each relapse costs about 3 s, and doubles the time until the next.
- **A standby's stream is one TCP connection.** At the full peak with 4 shards it needs about 20 MB/s. Between two VMs with a round trip of 50 ms under load it carried 13-23 MB/s, so
  the standby stayed behind for minutes, and a kill of its owner stopped searches for 2.6 s. Catching up from the WAL, or over several connections, would avoid that.
- During a load of 60M rows at the highest rate, a healthy standby got a verdict for its downloads, and in another an owner for its apply lag. Lag alone does not tell a slow node from the slowest of equals.

## On real processes

| Trial | Result |
|---|---|
| The coordinator's links fail 1.5 s apart, 3 nodes, 50 times | The majority wrote again within 1.3 s. From 0.6 s on, the isolated node was never green |
| The coordinator is killed while another node is isolated, 5 nodes, 50 times | The same within 2.0 s |
| 180 shards, SIGKILL of all 3 nodes | Green after 2.8 and 3.0 s, and after 18.1 s without their caches |
| A full disk that also holds the log | **The node aborted**: the logger reports a failed write with `eprintln!`, which panics. The checker found this, and the simulation could not. The node with the full disk at the peak, before the fix, also ended after 8 s |
| The checker's `degradation` scenario | At first, writes through healthy nodes took 300-500 ms. Its proxy read `/proc/net/tcp` for each new store connection, which took 200 ms |
