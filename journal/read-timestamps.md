# Scheduled publications

## Problem

Every query waited for a round trip to the coordinator before its round trip to the shards. Between separate machines each takes 2 ms when idle, and 6-16 ms at the peak.

## Design

A publication promises that nothing newer becomes visible before its end, and the next one starts then. A gateway converts both times to its own clock, from the send and receive
times of messages and a 5% bound on clock rates. A query that arrives before the end needs no message. Acknowledgements and answers wait for the start, so **writes pay for the whole promise**.

- The coordinator's own queries use its last publication until the lease ends, so one node promises nothing.
- Nothing is promised while no other node has queries.
- A publication names the routing revision that holds for its timestamps. With an older one, a replaced owner's false watermark could answer.

| Option | Promise |
|---|---|
| Ask for every query | None |
| Always extend: every 2 ms, with a lead of 2 ms | 4 ms. Less is not practical, because timers have a resolution of 1 ms |
| **Extend only if the median round trip of the lease's heartbeats is at least 0.8 ms** | 4 ms on such a network. Otherwise 0.5 ms, and a gateway asks when that has passed |

## Measurements

The reference workload at 20,000 writes/s and 4,000 searches/s, on 4 nodes over loopback, 12 s per run, on a machine that was busy with other work.

| Mean | Ask | Always extend |
|---|---|---|
| Wait for the read timestamp | 0.88 and 0.64 ms | 0.14 and 0.15 ms |
| From commit to acknowledgement | 3.4 and 3.0 ms | 8.3 and 7.6 ms |
| Coordination messages per second | 7,100 and 7,500 | 3,200 and 3,100 |

The expected cost was 2 ms per acknowledgement, and it was nearly 5, with a write p99 that is close to its service level already. That led to the third option.
Two further pairs of runs were dominated by other processes, with search p99s of 20 ms to seconds. Separate machines were not measured for this change alone.

## Samples that outlive a clock fault
A gateway kept its tightest clock samples for a whole term. After its clock had stopped for a second, the old sample stayed the tightest, so
publications expired up to a second too late for the next 20 s, and a rate error above 5% grew without a bound. A review found this, not a run.
Two samples that no permitted rates explain now discard the older one.
