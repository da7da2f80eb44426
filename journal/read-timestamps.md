# Scheduled publications

This design was replaced: it caused [stale reads with a stopped clock](bugs/loss-12-stopped-clock.md).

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

| Three alternating runs | Ask | Always extend | Extend only on slow links |
|---|---|---|---|
| Mean wait for the read timestamp | 0.43-0.54 ms | 0.13-0.75 ms | 0.27-0.41 ms |
| Mean time from commit to acknowledgement | 2.3-2.8 ms | 8.7-13.1 ms | 2.8-3.6 ms |
| Write p99 | 93-100 ms | 118-253 ms | 95-98 ms |
| Filter p99 | 4.7-8.8 ms | 19-118 ms | 4.7-12.8 ms |
| Coordination messages per second | 7,700-7,900 | 3,100 | 6,100-6,600 |

Always extending was expected to cost 2 ms per acknowledgement. In its quietest run that stage took 7.4 ms, nearly 5 ms more, for a wait of 0.07 ms per query. The write p99 is
close to its service level already, which led to the third option.

This was the quietest of four series, and the load generator itself was delayed most in the second column's runs. In the other series every option had search p99s of
hundreds of milliseconds, so the tails show little. Separate machines, where publications are extended, were not measured for this change alone.

## Samples that outlive a clock fault
A gateway kept its tightest clock samples for a whole term. After its clock had stopped for a second, the old sample stayed the tightest, so
publications expired up to a second too late for the next 20 s, and a rate error above 5% grew without a bound. A review found this, not a run.
Two samples that no permitted rates explain now discard the older one.

## A lead that follows the round trip
Between eight VMs at the full peak a round trip took 4 ms, and over half of the queries still waited. A gateway can only prove that a publication has not expired
by the time of its own request, so a whole round trip comes off the lead, which was 2 ms. Medians of eight 10 s phases each within one run:

| Interval / lead, ms | `control` cores | Keyword p50, ms | Write p50, ms |
|---|---|---|---|
| 2 / 2 | 2.42 | 18.7 | 155 |
| 3 / 6 | 2.21 | 16.8 | 150 |
| 5 / 12 | 2.17 | 15.9 | 159 |

The interval is now one round trip and the lead two, up to 4 and 8 ms. The CPU gain recurred in a second run. The latencies differ by no more than the noise: a fourth setting with
the first row's timing had 16.8 and 138 ms.

## A clock that jumps forward

No defence was built, because none of these is sound:

| Idea | Why it fails |
|---|---|
| The coordinator caps how far its schedule's clock advances per poll | A pause looks the same. After one, the capped clock is slow, and the lease outlasts its successor's claim. So expiry needs the raw clock, and waiting the capped one |
| Two such clocks | A poll is up to 20 ms late and a publication lasts 4 ms, so every jump below the cap still ends a wait early. Queries would also have to wait for the control loop |
| The acknowledging gateway also waits a whole validity by its own clock | It adds up to 4 ms to each write, and to each query that sees a new publication. A jump on that gateway, or on a voter, still breaks freshness |

Only a confirmation from every gateway before each acknowledgement needs no clock, and it makes each write wait for the slowest node.

## What the confirmation of a timestamp costs

Every response therefore waits for the slowest voter, or for 20 ms and a GET. A voter is replaced only once its round trip is 60 ms above the others'.
With three nodes, one voter with a round trip of 40 ms raises the median search through the other nodes from about 1 ms to 36-45 ms.

A coordinator without a voter, such as a single node, has only the store: its queries share GETs of the lease record, at most 100 a second.
With GETs of 10-30 ms, the median search takes 25-40 ms. A second node avoids that.

A write is acknowledged only once the store has shown that its index still existed when the write started. The coordinator therefore sends up to 100 GETs
of the lease record a second for all nodes, beside the WAL's PUTs. After 100 ms without an answer, a node's own GET or the coordinator's next renewal serves too.
