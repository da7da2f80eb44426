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
| Shedding is held for 5 s | Not run here | | [earlier-measurements](earlier-measurements.md#overload) has the run on separate machines |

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

## Bounds of release 0.3.0 in detail

The manual states only the limits that a client can act on. These bounds are behind its 429s.

| Limit | Default | Option of `freshdex node` | Beyond it |
|---|---|---|---|
| `_bulk` body, before and after gzip | 100 MiB | `--max-body-mib` | 413 |
| Bodies of all unanswered requests; those up to 1 MiB and larger ones can each use three quarters | 512 MiB | `--max-in-flight-mib` | 429 |
| Unsent responses to reads, and the sources being fetched for them; shared likewise | 512 MiB; at most a sixth of the node's memory, down to 272 MiB | `--max-in-flight-mib`, `--memory-mib` | 429; 400 for one response above three quarters or 1 GiB |
| Unsent responses to writes | Three quarters of the previous row | The same | 429 for later writes, before they are parsed |
| Parsed bodies other than documents, at about 50 bytes per value and 130 to 190 per array or object | A sixth of the memory, at least 272 MiB | `--memory-mib` | 429; 400 for one body above three quarters or 1 GiB |
| Hits and aggregation buckets of all searches on a node | A quarter of the memory, at least 128 MiB | `--memory-mib` | 429; 400 for one search above three quarters or 1 GiB |
| Queries and queued hits of open scrolls and changes by query | Half of the previous row | `--memory-mib` | Likewise |
| Time to write a response, with its highlights; a search's `timeout` includes it | 10 s | `--query-timeout` | 504 |
| Unanswered writes of a node. Beyond it, an index still gets an equal share, and so do its requests of up to 16 KiB | 8 MiB for each core that has 1 GiB, and at least 64 MiB | | 429 |
| Open connections | 32,768 | `--max-connections` | wait in the listen backlog |
| From a response to the next complete headers | 5 min | `--idle-timeout` | closed |
| Time to receive a body | 60 s | `--body-timeout` | 408 |
| Queued writes of an index, once they have had to wait for 4 s without a break | What drains in 0.3 s; at least 32 requests | | 429, before the body is parsed |
| Time that a write waits behind others; at full `write_pressure`; for a shard's owner | 10 s; 0.8 s; 10 s | | 429; 429; 503 |
| Time for a write request below 4 MiB to reach each owner. A larger one is transferred ahead | 5 s | | 429 or 503 |
| Time until a write without a known outcome is answered | 20 s | | 504 |
| Time to add a write's new fields to the mapping; for any other change of an index, alias or template to be confirmed | 20 s; 25 s | | 503; 504 |
| Time of a search, over all its phases; time that it waits for its first core | 10 s; half of that | `--query-timeout` | 504; 429 |
| Searches of one API key and cost class that wait for a core; the same once they have queued for 1 s without a break | 1,024; 32, or 50 ms of work per core | | 429 |
| Gets and searches that wait for other nodes; further ones queue for up to 4 s, or 100 ms once that queue has stood for 4 s | 512; with more than 8 shards, 4,096 / shards, at least 64 | | 429 |

If `pretty` or `filter_path` exceeds a limit after a request has taken effect, the response is sent without them.

Searches above about 1 ms of CPU time share a node's cores equally between API keys, which are identified by their position in the node's list of keys.
Within a key, each cost class (up to 1, 6, 32 and 256 ms, and longer) gets three times the share of the next, and only a class that needs more than its share is shed.

A node has one HTTP thread per core, and moves connections between requests to use only as many as the load needs.
A thread whose requests have waited more than 20 ms
for 2 s logs a warning and sheds reads: of those that wait together it serves 10 ms of work and answers the others with 429. It
stops when 200 ms pass with at most 2% refused. A stall whose backlog drains within 2 s causes no refusal.

A patch costs its own size, however large the document's other members are. The exception is a field that is indexed as a whole: patching
a title tokenizes the description too if both are copied to one field. That happens once per document and bulk. When such work has added
128 MiB to a shard's memtables, or patches within large objects have parsed 512 MiB of them, its further items fail with 429 until its next flush starts, which is usually within a second.
The same holds for whole documents whose `copy_to` targets and multi-fields take over eight times their size.
