# Leads of the tester of the memory limits

The memory cap was a watchdog that kills a node once its anonymous memory exceeds `--memory-mib`. The machine was saturated. "The earlier build" precedes f2b09e24.

## Runs
About 40 kinds of request at ten times their usual size ran for 30 minutes on nodes of 1 GiB, while another client wrote and got rows of another index.

| Nodes; clients with large requests | Large requests | Nodes that died | Peak | The other client's gets | Its writes that got 429 | Its slowest request |
|---|---|---|---|---|---|---|
| 1; 2 | about 1,500 | 0 | 1,001 MiB | 10,040 of 10,040 | 106 of 10,040 | 4.8 s |
| 3, with standbys; 1 | about 1,060 | 0 | 897 MiB | 10,911 of 10,911 | 3 of 10,911 | 5.7 s |
| 1; 8, for 3 minutes | | 0 | 1,000 MiB | all answered | 82 of 646 | 2.8 s |

The earlier build was killed twice in 135 s under nearly the load of the first row. Snapshots and restores were not in that load.

- Script values: 19 aggregations over scripts and points with divided batches. The 15 that both builds answered were equal, 3 timed out in both, and 1 was not compared.
- Points: 500 random bulks gave the same statuses, rows and mappings as single updates. The earlier build differed in 8.
- Disk: 5 kinds of text filled a cache of 200 MiB, and one more bulk had repeated terms. No flush failed, and the counts were right.
- Large writes: 38 bulks of 10 MB with `--query-timeout=200ms`, each with a kill or pause of an owner 30-400 ms after its start. All were applied once.
- Deferred replays beside counters, with a drain, a pause or a snapshot during the deferral: no lost or repeated update. A kill, a return and a mapping change came while the takeover itself was stalled, with the same result.
- 8 failovers under ordinary bulks on nodes of 1 GiB and 512 MiB: no deferral, no 503 and no kill. The earlier build was killed at 512 MiB.
- A split, `_reindex`, `_update_by_query` and the first 50 s of two rebuilds fit 1 GiB. So did a drain and two kills of one of three nodes with standbys after a large bulk (at most 640 MiB).

## Seen, without a report
- Above half of the memory, a `terms` aggregation over 20,000 keywords takes 9.0-11.2 ms of CPU time, and 6.2-8.3 ms in the earlier build (3 measurements each). Below half, both take 5.9-7.3 ms. The discarding of freed blocks is the likely cause. `match` was unchanged.
- The other client's 429s say that its index "accepts only deletes". That follows the documented threshold of 80%, but the large requests of another index cause them.
- A replay that never fits waits up to 30 s while another index is written: one index was red for 35 s.

## Not tried
- A takeover by a node whose own keywords take half of its memory; nodes of different sizes; the deletion or split of an index during a deferral; the estimate of files on a standby's disk.
