# Leads of the clients, core and operator's tools testers

The results are of commit a354eb9c, unless a row names 0.3.0 ("old"). A lead's number is that of the independent tests of 0.3.0.

## Clients and connectors

### Earlier leads

| Lead | Result |
|---|---|
| connectors: elasticdump and 429 for single items | A find: "elasticdump drops refused items" |
| connectors: pgsync during a store outage with a node restart | No loss. The index equaled PostgreSQL after store pauses of 3-24 s, kills of nodes and of pgsync, `_close` and `TRUNCATE` |
| connectors: SIGHUP with narrower patterns | No leak. All of the key's scrolls and points in time get 404, also those on an index that it still covers |
| connectors: django-haystack | 1,200 random searches against OpenSearch. 8 have other rows, all with a capitalized fuzzy word under `snowball`: the known issue about prefixes applies to fuzzy words too. 4 have other fragment edges |
| connectors: network partitions | No wrong answer in 85 cuts of inbound peer links and of the store |
| connectors 4: a wildcard and a deleted index | A find: "wildcard change fails beside deletion". Searches and counts never failed |
| connectors 5: `max_docs` with noops | Not a fault. OpenSearch gives the same rows with a `scroll_size` of 1 or 2 |
| connectors 8: `{"index": []}` in `_msearch` | Fixed. It selects all indexes, as in OpenSearch (`test_multi_search_headers.py`) |
| search: `knn` pages on near-identical vectors; a named `knn` on a point in time | No disagreement in 7,392 searches during flushes and merges. Recall was not measured. Under an alias's filter the name is lost: "alias filters" |
| search: scrolls while nodes fail | A find: "scan ends early after pause", in 1 of 7,093 reads by `helpers.scan`, points in time and elasticdump that ended without an error |
| search: 400 over several indexes | `match` and `query_string` on `_index` are fixed. A sort or `collapse` on a field that one index lacks, and `nested` without `ignore_unmapped`, are no bugs: OpenSearch omits that index's rows, and Freshdex returns no partial results. A sort by `_index`, and a wildcard on it in `query_string`, are unsupported, and get a 400 that names the field |
| search: `sum_other_doc_count` with `min_doc_count` 2 | Differed once on 70,000 rows, where OpenSearch's `shard_size` was probably below the number of terms. Not examined |

### Seen, and then compared with OpenSearch 3.5

The fixed ones have cases in `tests/compatibility/combination_cases.py`.

| Lead | Result |
|---|---|
| A `completion` context with `boost: 1.5` scores 4.5 | Fixed. The boost is truncated, and one below 1 is a 400 |
| A suggester with the name `text` is dropped; `regex` overrides `prefix`; `inner_hits` in a function's filter or a `rescore_query` | [Fixed earlier](search-leads.md) |
| `suggest: {}` returns hits | Fixed |
| A phrase whose `slop` spans two values has no highlight | Fixed. The `plain` highlighter has none in OpenSearch either |
| A dynamic template with a leaf type and `ignore_malformed` refuses an object | A mapped field did the same. Fixed: "ignore malformed refuses object" |
| `query_string` with negations over several indexes | No bug was found: 2,500 random queries on two indexes, one of which lacks the fields, gave OpenSearch's rows. A word without a token is omitted where its field is mapped, and matches nothing elsewhere, so both differ from one index |
| The JavaScript client's default `helpers.bulk` into `search_as_you_type` throws on a 429 | It belongs to [the admission of bulks](refused-chunk.md), and was not repeated here |
| OpenSearch omits rows from a nested sort with `track_total_hits: false` | No bug of Freshdex. A comparison on large indexes must set it to `true` |

### Not tried

- Logstash, Vector, Data Prepper, Kafka Connect and Flink.
- Wagtail's `ATOMIC_REBUILD`, LangChain and LlamaIndex.
- Connector leads 3, 6 and 7; keys with patterns during a rolling upgrade; one tenant using up the cluster's limits.
- The time zone, regular expression and log leads of `search` and `suspects`.

## Core

### Confirmed

| Lead | Report |
|---|---|
| Folds are applied with semantics version 3 | "fold during rebuild alters year" |
| The output limit refuses plain documents after the commit | "plain bulk applied in part" |
| `index_watch.rs` relies on membership | "point in time on isolated node" |
| writes: a patch does not clear a retired column | "purge keeps retired value" |
| The second pass of a rebuild visits only marked rows | "rebuild skips field added meanwhile" |
| A delete's retention starts at its prepare | "store stall expires delete" |
| The expansion permits are shared by all indexes | "red index blocks other indexes" |
| histories: `wait_for_end` misses a task that another one follows | "next rebuild hides outcome" |
| `defer_reply` skips the barrier for errors | "repeated alias removal skips barrier" |
| `list_alias_peers` includes a red index | "shared alias waits for red index" |
| A blocked shard keeps a node's only step permit | "blocked shard keeps step permit" |

### Tried, no violation

| Lead | Runs |
|---|---|
| Rolling upgrade from 0.3.0 with downgrades, partitions, TLS, a key, zones and 19-27 indexes | 3 ledger runs on 3-5 nodes |
| Rolling upgrade from 0.2.0 under faults | 1 run with a model per key |
| Lost seals with stopped clocks and rejecting firewalls; histories: the lost write on two nodes | 3 ledger runs, one on two nodes. Shards turn red as in the README's known issue. Three aborts in the first run came from the harness, which had moved `CLOCK_BOOTTIME` backward; they ended with its correction |
| Lost middles and ends of logs, with repairs | 1 run of `logs/ledger_load.py`, 8 losses |
| Write blocks, `_close`, added fields with `_update_by_query`, `_reindex`, rebuilds and splits under faults and jumps of the wall clock | 2 ledger runs and 2 runs with a model per key |
| Caches of 64-80 MiB with paused merges and foreign files that fill them | 6 runs. Writes resumed in each |
| Replay and failover after items with 429 from the output limit | 2 runs |
| 9 nodes; a limit per key with `--stale-reads-without-store` and aliases (histories: `BulkLookup`); row moves with damaged and old caches; no fault | 1 ledger run each |
| histories: suggesters, `hybrid`, `inner_hits`, `top_hits` and `search_after` under writes | 28,213 searches, each of one generation |
| histories: a patch without change returns `updated` during a rebuild | Not seen in the ledger runs or in 41 seeds with twin indexes |
| writes: a cancelled rebuild changes matches; replay of a log of 0.3.0; dotted keys and unfit values; writes between the first pass and the switch | 208 seeds of random rows. These seeds did not find the altered year, and some of them exclude years |
| A change by query across a block, `_close`, split or rebuild, and into n-grams with 429 | 17 cases. Statuses and counts were right |
| Updatable mapping parameters against `_source` after a restart | 39 indexes |
| A history with PUTs of 1.5 s, or with a limit per key | No write failed |
| logs 4: a standby reopens after a pause | Not seen after one pause of 45 s |
| logs 6: SIGTERM to all nodes | 3 runs. All nodes exited within 0.9 s, without a loss |
| histories: a drained node has not exited after 25 s | Seen once, while a rebuild request was waiting on that node. That is within OPS-7 |

### Not tried

- logs 1, 3, 5, 7-9, 11 and 12, which need a pool of 0.3.0 with a lost object, or concern only messages.
- logs 10. By the code, `may_have_pool` in `replica/recovery.rs` also turns that proof off in a new cluster with 16 or more indexes. It only matters while a manifest is missing.
- Restores to a time across the recovery of a full cache in memory; several store endpoints; catch-up behind more than 512 MiB.
- writes: the differences from OpenSearch, and a dynamic object during a rebuild into `geo_point`.

## Operator's tools

### Earlier leads

| Lead | Result |
|---|---|
| snapshots: different `--store-endpoint` lists | Find: "repository endpoints" |
| snapshots: `add_entry` adds a deleted id again | Finds: "resumed deleted snapshot", "deleted snapshot returns" |
| snapshots: a takeover flushes while its index is retired | Find: "retired history" |
| snapshots: `repeat_job` keeps `failure_start_time` | Find: "snapshot failure timer" |
| snapshots: a lost descriptor | New snapshots succeed. Deleting another one gets 504 and frees nothing until the damaged one is deleted. No loss; one run. [Fixed](lost-descriptor-blocks-deletions.md) |
| snapshots: an index from a cluster whose clock was ahead | Its restore does not disturb another index's history (20 restores). The rest is in the README |
| snapshots: a drain waits for a restore | It does, and the waiting request gets 200 |
| upgrade 8: an export keeps `search.default_pipeline` | It does, and the import succeeds without the pipeline |
| upgrade 10: `--field-type x=nested` | The field has no properties; a query of a child gets 400, so no answer is wrong |
| upgrade: the rise after 10 minutes without the old node | It rose after 605 s. The resumed old node gave no stale answer, and exited naming both versions |

The other leads of `snapshots` and `upgrade` are in [backup-leads.md](backup-leads.md).

### Runs without a find

| Run | Checked |
|---|---|
| `backup_load.py`, extended with partitions, store pauses and upgrades: MinIO twice, Azurite twice, and once with nodes that alternate between releases | 1,221 indexes against the model, 83 faults. One 504 on a saturated Azurite, which did not repeat under a lighter load |
| `shared_repository_load.py` on MinIO | 179 restores, 35 faults |
| Restores to every 0.5 s of a run with faults, `--store-grace` 3-60 s, with and without an upgrade | 626 restores |
| Back-to-back asynchronous restores, splits, clones, purges and reused names | 744 checks in 12 runs. Two runs had 1,081 empty listings and 1,005 wrong 404s, which spared the requests of "empty listings". Six ended with a search for a purged value; 108 `inspect` runs raised no false alarm |
| Copies that race deletions, splits, rebuilds and history changes | About 940 copies |
| Random mappings and rebuilds under old, restored after the upgrade | 419 comparisons, 271,000 searches |
| Upgrades and copies within a rebuild | 15 upgrades, 136 copies |
| One object lost or corrupt, then put back | 95 runs |
| The manual's repair of lost logs, shards and indexes | 110 runs |
| Files of several chunks: old starts the snapshot or restore, the new build finishes it | MinIO and Azurite |
| Others | 21 values of `base_path`, a repository that is unreachable for 70 s, histories with a lost table file or a small cache, histories in pools, a version 5 snapshot restored at version 4, keys with index patterns |

### Seen, without a report

- A restore to a time omitted writes that were acknowledged up to 0.1 s earlier, which the promise allows. With a margin of 1 s, none did. In two earlier cases, with a margin of 0.1 s, the times were not recorded.
- After the upgrade, `docvalue_fields` shows a year number of old as 2020, while sorts and aggregations have 1970. That hides the known issue from an operator who checks a row.
- A row that old has patched beyond a lowered `nested_objects.limit` stops the import of its export. This looks like the known issue about `index.mapping.*` limits.

### Not tried

- The race of "empty listings" for unreplayed shared segments.
- Two concurrent copy jobs of one cluster (a paused coordinator) with a deletion, which could give "resumed deleted snapshot" without a second cluster.
- The leads of availability. They suggest delays or refusals, or are known.
- SeaweedFS, shards above 40 MB, a copied store prefix, TLS and zones during an upgrade, quarantine files across releases.

## The testers of the fixes

- With steps of the wall clock by 25 s and 300 s, 24 s of a history got 400 as ambiguous. It showed in one run.
- Files of a repository that answer 403 failed every later snapshot. [Fixed](denied-files-fail-snapshots.md).
- A repeated `DELETE` of a failed snapshot removed another cluster's snapshot of that name. [Fixed](failed-snapshot-deletion-removes-other-backup.md#a-repeated-deletion).
- One row that gets 413 aborted an import despite `--max-errors`. [Fixed](import-skips-blocked-rows.md#a-row-that-gets-413).
- `cross_fields` scored a `boolean` differently from OpenSearch. [Fixed](filtered-scores.md).
- Both `test_deletes_succeed_after_a_bulk_that_exceeds_*` tests now have their bulk refused, so they reach no full cache. The memory tests that use `send_large_request` can pass by a 413.
- The admission of bulks is untested under partitions, with mixed releases and with a small cache on a standby.

## Scripts of earlier bugs

- A drain while another node's GETs and LISTs fail left no write succeeding for 50 s in 1 of 6 runs. After the fix for [the coordinator's GETs](coordinator-get-failures-stop-writes.md), 0 of 24 runs failed, against 4 of 12 before it. Which node was the coordinator was not recorded.
- While the one of four store endpoints that has `cluster/state` is down, searches fail, because each waits for a GET of it. With `--trust-voters`, none of 693 failed.
