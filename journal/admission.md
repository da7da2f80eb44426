# Admission under overload

## Problem

Each overload had received its own control, and their constants interacted unchecked. On four nodes with links of 400 Mbit/s that were offered 150,000 writes/s,
a write took 3-10 s, and many were parsed, queued for 3 s and only then refused. On one node of 2 cores that was offered 300,000 writes/s, most
*searches* were refused.

## Mechanisms

| Before | After |
|---|---|
| A budget of bodies and responses; write credits (2) | One `CreditPool`, three times |
| Standing-queue detection in the HTTP threads and in the read window; a backlog timeout for writes, and an outage threshold that suspends it (4) | One `QueueController`, three times |
| A limit of reads in flight per thread (1) | Deleted: the connection limit and the read window bound them |
| Link pressure per node; its combination by the coordinator; a lower write target while a standby catches up (3) | A node's own delays shrink its own window (1) |
| An extended failure timeout (1) | Deleted; see [health-model](health-model.md) |
| The write window with the shards' pressure; its batch count; the stop behind an undecided batch; the write timeouts; the read window; the limit of expensive queries; the connection limit; the chunk limits per series and per node; chunk pacing; the hedge budget; the limits of store requests; the stream window; the bound of a link's queue; the dispatch interval; the report pacer (16) | Unchanged (16) |

So 27 became 19, by this table's count. Each of the 16 bounds a resource of its own, and none was tried without. `timings.rs` holds the 25 periods that depend on each other.

## Runs on one machine

Four nodes of 2 cores in network namespaces, each behind a userspace link of 400 Mbit/s with 100 ms of buffer; 500,000 rows in 2 shards. They take about 90,000 writes/s at best.
Single runs on a machine with a load average of 30-130, so only the collapses are certain.

| Version | Served of 150,000 writes/s | Keyword p50, ms | Finding |
|---|---|---|---|
| Before | 50,000-99,000 | 70-160 | Writes take 3-10 s |
| Early shedding; the link throttles only its own gateway; verdicts after 2 s | 19,000-105,000, and almost none of 270,000 | 130-725 | **Worse.** The busiest link got a verdict, its clients moved to the next, and so on through all four nodes |
| No link or PUT verdict while half of the gateways are overloaded | 52,000-93,000 | 57-135 | No verdict. Writes take 0.6 s while all gateways shed, but shedding ended whenever the window opened for 150 ms |
| Shedding is held for 5 s | Not run here | | [performance.md](../docs/performance.md#overload) has the run on separate machines |

- **A slow node fills the windows too.** The difference is the throughput, which then collapses. The first version compared it with an average that started at zero, so in the
  simulation a node with 300 ms of delay passed as an overload.
- **Without a limit of 32 requests that are always admitted**, a loader with a few threads would get 429s where it used to be delayed. Stock clients do not retry them by default.
- **A refused body still crosses the link.** At three times the capacity, refused bodies took over half of a node's 50 MB/s, so no controller can serve 90% there.
- **Which class yields to a link's queue?** Writes do unless the read lane has received more bytes than the write lanes. A fixed floor for the window, and the read window's
  occupancy, were rejected by calculation: each fits only one ratio of reads to writes.
- **Which class yields to the processors?** Reads do. The opposite was built (`2aa0da0`) and **removed**: a full write window shrank while reads waited over 10 ms for their thread,
  unless they alone needed 80% of it. A smaller window stays full, and reads that need 70% of the threads keep waiting, so it sank to its floor. One saturated node then served
  65,000-81,000 of 400,000 writes/s. Without the rule, a node of 3 cores that is offered 250,000 + 15,000 served 193,000, 214,000 and 253,000 writes/s on three machines;
  the build with the rule was not run there. The price is that a write overload which saturates the processors sheds searches.

## Open

- On separate machines, the served rate oscillates with a period of about 12 s, because memtable pressure falls in steps of a whole flush.
- After a store stall, all gateways send their whole windows at once, and searches take up to 770 ms for 3 s. A slow start would probably help.
