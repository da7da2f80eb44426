# Hedged reads

## Problem
A search waits for the slowest of its nodes. One that stalled or lost a packet was left only after two probe intervals, 120 ms, and then the whole search started again. A search
that had timed out also kept running on the other nodes.

## Design
| Question | Choice | Rejected |
|---|---|---|
| When | After a delay that follows the latency which one call in 64 exceeds, between 5 and 60 ms | A fixed 20 ms cost 1-3 cores in a prototype |
| Budget | The same estimator: each hedge lengthens the delay, and at 60 ms none is sent | A token bucket beside it would be a second mechanism |
| Expensive reads | The callee reports that it has left its first time slice, and is not hedged | A budget by count would still double every exact vector scan |
| The loser | It is cancelled, and its node is avoided until it answers a probe | Without that, the silent node has the fewest pending calls and attracts more |

## Measurements
Eight VMs at the full peak without an injected fault, one hedge per 32 calls, medians of 10 s phases. The p99 is the mean of the seconds' p99s.

| Run | Phases | Keyword p99 without / with, ms | `http` and `request` cores without / with |
|---|---|---|---|
| 1 | 4 | 92 / 40 | 9.81 / 10.15 |
| 2 | 8 | 47 / 51 | 9.94 / 10.12 |

So a gain on healthy machines is not established: choosing the replica with the fewest pending calls already avoids most stalls, and nothing helps if the gateway itself stalls. The
cost is, hence the budget was halved. What remains is for stalls and packet loss, which a simulation test covers.
