# The history checker

Problem: check 30 minutes of concurrent bulks and queries, with hundreds of bulks whose outcome is unknown, using only
the public API. `docs/history-checker.md` has the method and the figures.

## Finding the commit order

| Option | Status | Reason |
|---|---|---|
| General linearizability search | not built | A bulk with an unknown outcome stays pending forever, so the search grows exponentially with the faults |
| Version order per key, and cycle detection | not built | A filter, count or top-k answer depends on absent rows, which have no version to order by |
| A log row per group, patched by every bulk | chosen | Its `_version` is the order, so each answer is compared with a replayed state. Cost: all bulks of a group share one shard |

## What went wrong

- The first model compared every `_version`, which needed `gc_deletes` longer than the run, so no tombstone was ever
  dropped. The index now has the default, and only external versions and the log row's version are compared. The
  30-minute run predates this change; the two shorter runs follow it.
- The first injector counted a fault on a node that was already dead. It now picks a running node, and restarts the
  killed ones if there is none, which also yields faults during recovery.
- Seeded defects that need a narrow window are hard to hit from outside. `read-on-former-owner` survived two runs (35,000
  and 93,000 operations) and failed the third with 16 violations; the five that were printed came as a paused node
  resumed. The same settings on a build without the defect checked 228,000 operations without one. `missing-seal`
  survived all three runs. My guess, that a 1 s flush interval hid it, was not confirmed: it also survived at 60 s.
- A 135 s stall of the whole machine timed out three cluster tests on each store. The logs of independent clusters were
  silent over the same interval. The tests passed afterward with the same timeouts.
- With a small `--max-merge-backlog-mib`, writes were refused for 44 s after merges resumed. The overload test passed
  regardless, since it asserts no latency; its duration gave it away.

## After the HTTP threads, lanes and prefetching

| Commit | Run | Result |
|---|---|---|
| `4e33f35` | Seed 6101, 4 nodes for 4 min with `--duplicate-wal-puts` and background load | 78 faults, 111,417 operations, no violation |
| `8485d08` | Seed 2029, 4 nodes for 30 min with background load | 585 faults, 892,781 operations, no violation |
| `8485d08` | The failover scenario, 5 repetitions | 134,118 operations, no violation |

- In the failover scenario, a kill of a node other than the coordinator delayed writes by 1.33 s the first time and by
  2.07-2.26 s afterward, where `0b60211` had 1.23-1.34 s. The 0.8 s equal the longer failure timeout after a paused node
  has returned, which precedes each later kill. No run isolated that cause.
- The checker's groups have 16 rows and its client sends only plain requests, so it reaches neither the block scans nor
  the corners of the HTTP framing. Two throwaway scripts did. One compared 17,375 random searches (sorts, paging, phrases,
  counts and aggregations on up to 40,000 rows, across flushes, merges and restarts) with a model on `0670450` and
  `4e33f35`, and found no difference. The other sent raw requests over TCP and TLS, and found that a client that was still
  sending got a connection reset instead of a 431, or instead of a refusal after `Expect: 100-continue`. The node now
  reads such input for up to 5 s before it closes.

## The checker against its documentation

A comparison of the documented promises with the checker's code, at `2f0b645`, found:

- No test in CI crashed or partitioned a node while a batch had more than 8 participants. Only the long runs did. The process test of every fault kind now
  also runs with 16 shards. The other option was to draw more shards in the simulation: a modified copy with 9-16 shards and batches of 40 operations passed
  15,000 seeds. It is not committed, because it changes every seed's run, and the seeded defects would have to be found again.
- The checker accepts an empty or reversed `knn` answer, and a search without `hits.total`. The background load checks the order and measures the recall.
- 7.3% of the background writes got 404, against about 1.5% without faults on a larger table. None of the 11,064 that were checked was wrong. The probable cause is
  that the generator re-creates a key only after a response, and outages delay or refuse those upserts. No run isolated it.

## A slow store and seeded defects

These figures are from commits before release 0.1.0, at a load average of 30-150.

With 1% of PUTs taking 0.5-2 s, at 5,000 writes/s on three nodes, acknowledgement p99 is 172, 182 and 199 ms in three
runs of 60 s, and the maximum is 266 ms.

```sh
freshdex check --scenario slow-store --clients 1 --shards 1 --node-flags=--cores=2 \
  --bench-flags "--rows=50000 --write-rate=5000 --shards=3 --seed=11"
```

On binaries built with the [seeded defects](../docs/testing.md#seeded-defects), in runs of 100-200 s:

| Defect | `--faults` | Result |
|---|---|---|
| `acknowledgement-before-put` | `kill-all-before-put,kill` | caught |
| `half-committed-batch` | `kill,kill-all,store-errors,store-partition` | caught |
| `dropped-tombstone`, `stale-base-row-at-handover` | `kill,pause` | caught |
| `read-on-former-owner` | `partial-partition,one-way-partition,pause,store-errors`, with `--clients 6 --shards 3` | caught; missed in two runs with other settings |
| `missing-seal` | three different sets | **missed** in all three runs |

## Method in detail

The keys form 128 groups of 16 rows, hashed over all shards. Each request concerns one group, and the checker verifies
that each group's history is linearizable, with a whole bulk or a whole query as one operation.

- **Writes** are bulks of up to 8 random items, or of 32 in 15% of the cases: index, create, delete, upserts, and patches of the attribute, text or
  vector field, some with `if_seq_no` or an external version. All writers contend for three groups, which change every
  0.7 s, so rows rest long enough to be flushed and merged before they are written again.
- **Sales.** One more client per node sells the 100 units of one product with a guarded script, and then moves to the next product.
- **Added fields.** Meanwhile the mapping grows, by `PUT _mapping` and by dynamic mapping. After a patch of another member, older rows must be found
  by the new field.
- **Commit paths.** The participants of a batch share their votes if they are at most 8 shards, and otherwise the first one
  collects them. The default of 16 `--shards` exercises both, and 8 or fewer only the first.
- **Reads** are `_doc`, `_mget`, filters with and without a sort, `match`, exact and approximate vector search, `_count`
  and the aggregations `sum` and `terms`. `hits.total` must be present and right unless it is disabled. One reader per node does not wait for its answers, so a paused node resumes with recent requests. A run
  ends by reading every row through every index.
- **Commit order.** Each bulk also patches its group's *log row*, whose `_version` is then the bulk's position. The log
  row names every applied bulk that was not acknowledged. Replaying the bulks in that order gives the state at each
  position, without a search over interleavings.
- **Real time.** Each read must equal the state at a position no lower than that of any operation that ended before it
  started, and whose bulks were all sent before it ended.

Checked operations are discarded, so memory does not grow with the successful requests of a long run.

| Promise | A breach appears as |
|---|---|
| An acknowledged write or delete survives crashes, pauses and the loss of all caches | `StaleRead`, `InconsistentRead`, `ConflictingAcknowledgements` |
| A batch is atomic across shards, also when its outcome is unknown | `InconsistentRead` |
| A batch is applied at most once | `UnexplainedVersion` |
| A batch that got 429 or 503 is never applied | `RefusedBatchApplied` |
| After the acknowledgement, every index on every node has the new values, not the old ones, and the unpatched fields | `StaleRead`, `InconsistentRead` |
| No query has a duplicated, missing or resurrected row, or a wrong count, order, `_version` or vector score | `InconsistentRead` |
| No query is older than one that ended before it started, and writes are ordered in real time | `StaleRead`, `RealTimeOrder` |
| Nothing is visible before it is durable | `InconsistentRead` or `StaleRead`, once a crash has lost the write |
| A former owner neither appends nor answers | `ConflictingAcknowledgements`, `StaleRead` |
| `create`, upserts, `if_seq_no`, `_version` and external versions act as in a sequential execution | `WrongItemResult` |
| Scripted sales never make a stock negative or sell a unit twice, and the units taken lie between the acknowledged sales and those plus the unknown outcomes | `WrongStock` |
| A failure is 429 or 503 with `Retry-After`, 408, 504 or a broken connection; never 500, another 4xx or a partial result | `InvalidResponse` |
| After SIGTERM, a node answers every request that reaches it: no connection breaks (local cluster only) | `InvalidResponse` |
| Within `--recovery-timeout` (60 s) of a heal, health is green and every node serves writes and reads; no node exits by itself; SIGTERM ends a node with status 0 | `Unavailable` |

Without `--url`, the checker starts a store and `--nodes` nodes, which die with it. In the default scenario, all peer and store connections pass
through its TCP proxies. Each episode has one to three overlapping faults and lasts up to 8 s, plus 3-6 s for each
`slow-node`. A quarter of the episodes start before the cluster has recovered from the previous one. `--seed` fixes the faults, but not their interleaving with
requests. The logs are kept if the check fails. `--store-flags` configures the store. `--store` and `--store-endpoint` use [your own](../docs/object-stores.md) instead, without the faults that act on the store or the links to it.

`store-restart` does not drop unsynced data; only the run on separate machines cuts the store's power. A partition either closes connections, or holds their bytes and delivers them after the heal. `--bench-flags` adds
`freshdex bench` as background load, whose own answer check must pass too.

`--scenario degradation` applies each fault of `degraded-node` to the coordinator and to another node. It fails if, 5 s later, the longest delay through the other
nodes exceeds both 100 ms and twice that before. It also fails if PUTs of 1.5 s or a store stall of 10 s add 250 ms to a search. It takes 13 minutes and needs an idle machine.

## Long runs before release 0.3.0

The local figures come from one 32-core VM that was shared with other jobs. The nodes have `--cores=2`, and the store has its
default latency. The runs of 30 minutes came first. On a later commit, the same command with
`--seed 270110 --duration 10m` checked 316,830 operations without a violation or a wrong background answer. Its longest recovery took 42.5 s, after two nodes were starved of CPU and one of them was killed.

```sh
freshdex check --seed 860417 --nodes 4 --shards 16 --duration 30m --bench-flags "--rows=50000 --write-rate=3000 --shards=12 --seed=860417"
```

On separate machines, each node is a 2-core VM. The checker runs with `--url URLS --shards 16 --duration 30m`, beside `freshdex bench` at
4,000 writes/s, and the faults are injected from outside the VMs.

| 30 min each | 4 nodes on 8 cores | 5 nodes and 2 stores on separate machines, with `--url` |
|---|---|---|
| Faults | 498: 27 or 28 of each of the 18 kinds | 91, one at a time and none for about 5 min: freezes, partitions, delayed links, restarts without a cache, and power loss of nodes and stores |
| Operations checked | 782,804 | 1,753,090 |
| Violations | 0 | 0 |
| Longest recovery after a heal | 7.1 s | not measured |
| Longest delay through a running node, including the duration of overlapping faults | 13.3 s for a write and 12.0 s for a search, in a store outage of 12.3 s | 5.4 s for a write, in a store's power loss; 2.4 s for a search |
| Background load, whose other requests were refused or failed | 2,595 of 2,982 offered writes/s | 3,981 of 3,990 |
| Answers checked by the background load | 478,184, none wrong | 654,474, none wrong |

Two [earlier runs](earlier-cluster-runs.md#other-earlier-runs) had an unexplained delay and an unexplained rejection.

## Release 0.3.0

An audit with its own checker used shared and pooled logs on 1 to 20 nodes, with up to 2,000 indexes and two rolling upgrades. It removed 1,750 seals, and a former owner stored a segment in the place of 260.
Its checker caught all 22 falsified records.

| Code | Runs | Minutes | Operations | Faults | Violations |
|---|---|---|---|---|---|
| `66288d03` | 10 | 33 | 340,632 | 124 | 0 |
| `bcffff91` | 9 | 49 | 359,560 | 238 | 0 |
| `20a185c7` | 4 | 24 | 218,966 | 133 | 0 |

It found two other bugs, which are fixed: a replaced value stayed in an idle pooled shard's log, and a node that had just started refused a rebuild.
One observation has no known cause. With 2,000 indexes on three nodes, `--flush-interval 2s` and four runnable threads per core, there were 36 elections in 7 minutes, and a restart without caches took about 150 s.

## An operator's procedures

CI passed with the bugs of 0.3.0, because the load never met a snapshot, a rebuild or a write block. `--scenario operations` adds them.

A model of arbitrary requests on a few indexes would lose track at each timeout, because a paused node can apply a request at any later time. Each procedure therefore has new names,
and mostly requests whose late repetition is harmless. A read of a restored or cloned index joins the clients' history as a read that began with the copy.

The first version expected a rebuild to keep a later `_meta` although its body had changed an absent `_meta` to `{}`. The body now repeats the earlier one.

In its first 12 s on release 0.3.0, with one episode of faults, it showed these bugs:

| Bug | Violation |
|---|---|
| [`_update_by_query` after a mapping misses rows](bugs/0.4.0/write-commits-after-block-returns.md) | 3-9 rows lack the added field |
| [`_reindex` after a block misses writes](bugs/0.4.0/write-commits-after-block-returns.md), or the next bug | The source has 381 rows, and the target 375 |
| [A rebuild lifts a later block](bugs/0.4.0/rebuild-lifts-later-write-block.md) | A delete is not refused |
| [A rebuild reverts a later mapping](bugs/0.4.0/rebuild-reverts-later-mapping.md) | The earlier `_meta` |
| [A script loses its patch of a child](bugs/0.4.0/child-patch-lost-with-copy-to.md) | Both stocks are 0 |
| [A point in time outlives `_close`](bugs/0.4.0/point-in-time-reads-deleted-index.md) | 200 instead of 404 |
| [Wildcards select closed indexes](bugs/0.4.0/wildcard-changes-closed-indexes.md) | The alias counts 867 rows instead of 474 |
| [An exclusion is ignored beside an alias](bugs/0.4.0/exclusion-ignored-with-alias.md) | The same counts |
