# The set-up of the peers

## Problem
In the first run of `scripts/compare-peers.sh`, PostgreSQL held no rate and OpenSearch 5,795 writes/s, against 22,313 and
13,855 in earlier measurements of a similar workload. Much of that was our set-up.

All figures are local alternating runs with the peer and the generator on 5 cores of a busy machine.

## PostgreSQL
The keyword statement joined every match with `attributes` before it ranked them, and the planner sometimes did that with a
scan of the whole table. For a word in 3% of 2M rows it took 2,200 ms, or 600 ms with the generic plan. Ranking in a
subquery and joining only until the limit is reached takes 180-320 ms.

| 2M rows without vectors, 3,000 writes/s for 15 s | Write p99, ms | Keyword p50, ms | Keyword p99, ms |
|---|---|---|---|
| Join, then rank | 4,178, 2,490, 1,696 | 4,194, 6,324, 3,473 | 9,306, 12,845, 8,225 |
| Rank, then join (**chosen**) | 60, 995, 81 | 7, 8, 8 | 565, 741, 606 |

6,000 writes/s were not sustained on those cores. `ts_rank` reads the heap row of every match, and the workload's commonest
search words match 3% of the rows. A smaller `gin_pending_list_limit` did not sustain that rate either, in one run.

The exact scans that measure recall also joined all three tables first. With the limit before the join of `texts`, their
median fell from about 400 ms to 175-207 ms at 100,000 rows (not alternating). Parsing the query vector once in a subquery
made no measurable difference.

## OpenSearch
It was given Freshdex's `index.sort.field`. At 1M rows in 3 shards and 4,000 writes/s for 13 s, in the order of the runs:

| Index sort | Busy cores | Write p99, ms | Filter p99, ms |
|---|---|---|---|
| With | 5.05, 3.49, 3.10, 2.52 | 3,981, 463, 537, 375 | 1,384, 28, 26, 19 |
| Without (**chosen**) | 4.81, 2.89, 2.56, 2.32 | 1,335, 360, 391, 259 | 100, 25, 22, 20 |

The same table shows the second fault: the JVM was still becoming faster after 90 s, but the script warmed it for one trial, and
never returns to a rate that has failed. The warm-up is now 90 s.

## The search for the highest rate

The script installs OpenSearch 3.5 and PostgreSQL 18 with pgvector from conda-forge (with `micromamba`), and runs one
system at a time on the same cores. After 90 s of warm-up, it doubles or halves the write rate, bisects, and confirms the result in a run of
180 s, lowering the rate by 15% if that fails. Searches are 6% of the writes, and answers are checked on every system.
A system sustains a rate if no request fails and its latencies are within the limits: those of the service levels for
Freshdex, and a p99 of 1 s for a peer. Recall is reported beside the rate. `--help` lists the options.

| System | Set-up |
|---|---|
| Freshdex | One node without standby. Its object store runs on other cores, with a PUT latency of 20-80 ms |
| OpenSearch | One shard per two cores, no replica, 50 ms refresh interval, `refresh=wait_for`, `merge_on_flush` off, no positions, no index sort |
| PostgreSQL | Attributes (B-tree), text (GIN) and vectors (HNSW, `ef_search` 100, iterative scans) in three tables. A bulk is one call of a function, and one transaction with a synchronous commit. Keyword matches are ranked before they are joined |
