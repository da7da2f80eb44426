# Journal

One entry per design decision: the problem, the options with their measurements, what failed, and the choice. An entry
records its own time, so its figures can be older than those in [docs](../docs). Start with
[ARCHITECTURE.md](../ARCHITECTURE.md) for the design as it is now.

[bugs](bugs/README.md) has one entry per bug, and what the fixes cost together.

## Cluster

| Entry | Decision |
|---|---|
| [prior-art](prior-art.md) | What the design takes from other systems |
| [cluster-layout](cluster-layout.md) | The cluster crate's modules, typed messages and TLS between peers |
| [quarantine](quarantine.md) | A panic in a query, and a batch that cannot be applied |
| [lost-objects](lost-objects.md) | Telling a lost object from a crash, checksums of uploads, and limits on store requests |
| [lost-seals](lost-seals.md) | Why an owner asks the coordinator between its PUT and its vote |
| [cluster-state](cluster-state.md) | Copied and replaced stores, the catalog's version, and the coordinator's lease |
| [other-stores](other-stores.md) | Azure, Google Cloud and Ceph; the lease under a limit of one write per second and key |
| [read-timestamps](read-timestamps.md) | Scheduled publications, against the delay of acknowledgements |
| [cache-corruption](cache-corruption.md) | A checksum per stored payload, and scrubbing of open files |
| [commit-protocol](commit-protocol.md) | Atomic batches across shards in one store round trip, and the read timestamp |
| [health-model](health-model.md) | Finding slow and half-broken nodes by comparing them |
| [congestion](congestion.md) | Saturated links, hedge budgets, stream restarts and slow nodes |
| [busy-threads](busy-threads.md) | Fewer threads and packets per search, and the choice of a replica |
| [pacing](pacing.md) | Spreading file transfers over time |
| [file-deletion](file-deletion.md) | Why deleting files stalled the network |
| [write-credits](write-credits.md) | Sharing a gateway's pending write bytes among indexes |
| [admission](admission.md) | Two rules of admission, and why an overload must cause no verdict |
| [many-indexes](many-indexes.md) | A catalog in pages, deltas, paced takeovers, and what an idle index costs |
| [many-nodes](many-nodes.md) | Messages per write, groups of nodes with the same shards, and 100 nodes |
| [commit-latency](commit-latency.md) | Where an acknowledgement on 8 nodes spends its time above the PUT |
| [file-transfer](file-transfer.md) | Table files as chunks instead of multipart uploads |
| [failover-and-overload](failover-and-overload.md) | Failure detection, takeover and admission |
| [full-peak](full-peak.md) | What broke at 60M rows on separate machines, at 32 nodes and at 100 |
| [earlier-measurements](earlier-measurements.md) | The runs before release 0.4.0: overload, slow nodes, splits, small memory and 32 machines |
| [release-machines](release-machines.md) | The full peak and its faults on 0.3.0; duplicated pages, and slots that long queries held |
| [earlier-cluster-runs](earlier-cluster-runs.md) | The full peak with 8 shards, its failures, and 2 to 100 nodes |
| [cluster-stability](cluster-stability.md) | Keeping one slow or lost node from overloading the others |
| [splits](splits.md) | Splitting shards online: the protocol, its invariants and crash points |
| [growing-mappings](growing-mappings.md) | Adding fields without a freeze, and requests that meet a changed definition |
| [cluster-versions](cluster-versions.md) | Which releases run together, what fences the others, and segments behind a seal |
| [catch-up](catch-up.md) | Standbys that replay the log from the store, with checkpoints |
| [opening](opening.md) | Where an open's time goes, and loading in parallel |
| [fast-failover](fast-failover.md) | Failover on a refused connection |
| [standby-wait](standby-wait.md) | Acknowledgements without standbys, against a short wait |
| [handovers](handovers.md) | Handing shards and the lease over while writes continue |
| [lost-table](lost-table.md) | An owner without a table keeps the other shards serving |
| [health-comparison](health-comparison.md) | Paired trials instead of compared PUT latencies |
| [store-outage](store-outage.md) | Health and stale reads while the store is down |
| [view-groups](view-groups.md) | Queries that run while their view is confirmed, shared views and lease GETs, and the fan-out |
| [repeated-segments](repeated-segments.md) | WAL objects that repeat their predecessor, and the interval |
| [shared-logs](shared-logs.md) | One log for a node's shards of an index |
| [snapshots](snapshots.md) | Snapshots, clones and restores to a time |
| [log-pool](log-pool.md) | One log for a node's quiet indexes |

## Storage engine

| Entry | Decision |
|---|---|
| [row-directory](row-directory.md) | Attributes and versions in columns, and the apply path |
| [large-rows](large-rows.md) | Patches that cost their own size, `noop`, and the limit of a merged row |
| [unmapped-patches](unmapped-patches.md) | The cost of patching a short unmapped member |
| [apply-cost](apply-cost.md) | Where the apply path spends its time, and which prefetches help |
| [write-path-cost](write-path-cost.md) | Apply, files and fetch by stage; pinned and retired copies; stored token counts |
| [live-data](live-data.md) | Sparse fields, tables that shrink, and a deadline for deleted values |
| [delete-expiry](delete-expiry.md) | A clock for deletes that does not jump |
| [lease-models](lease-models.md) | Exhaustive models of the leases of deletes and the reservations of bulks |
| [liveness](liveness.md) | A directory check or cached bitmaps, to tell live entries from dead ones |
| [merge-policy](merge-policy.md) | Which files merge, and when |
| [file-bytes](file-bytes.md) | Halving the bytes that flushes and merges write |
| [footprint](footprint.md) | Bytes per row |
| [paging](paging.md) | Tables that are larger than memory |
| [packs](packs.md) | One object for a small flush |
| [attribute-indexes](attribute-indexes.md) | Which attributes get an ordered index |
| [row-evaluator](row-evaluator.md) | One evaluator for apply and the dry run, and what apply charges |
| [row-moves](row-moves.md) | Moving a row without changing its matches |

## Search

| Entry | Decision |
|---|---|
| [keyword-index](keyword-index.md) | Postings and top-k search over all tiers |
| [dead-text-entries](dead-text-entries.md) | BM25 statistics without replaced and deleted rows |
| [keyword-cpu](keyword-cpu.md) | What made keyword searches and text merges cheaper, and what did not |
| [tokenizer](tokenizer.md) | The same tokens as OpenSearch for all of Unicode, and analyzer versions |
| [vector-index](vector-index.md) | Quantized codes, when to stop probing, and retraining |
| [search-fan-out](search-fan-out.md) | One set of `knn` rows, ties across shards, and shares of a page |
| [hedged-reads](hedged-reads.md) | When a read goes to a second replica, and what that costs |
| [vector-recall](vector-recall.md) | Recall after deletes, in new clusters and with grown norms |
| [query-plans](query-plans.md) | The plans of filters, sorts and aggregations |
| [storefront-queries](storefront-queries.md) | Facets, score functions, expanded terms and highlighting |
| [workload-shapes](workload-shapes.md) | The slow cases outside the reference workload |
| [analysis-pipelines](analysis-pipelines.md) | Stages over a token buffer, stemmers, patterns and the work limit |
| [search-phases](search-phases.md) | Hybrid ranking, rescoring and suggesters as several reads of one snapshot |
| [stored-only-searches](stored-only-searches.md) | One check of stored-only fields for searches and changes |
| [exact-statistics](exact-statistics.md) | Live counts that each removal updates |
| [term-expansion](term-expansion.md) | Fuzzy words and patterns over one trie per field |
| [text-ranking](text-ranking.md) | One top-k search for any tree of text clauses |
| [zone-indexes](zone-indexes.md) | Indexes in memory for arrays, facets and keyword order |
| [query-scheduling](query-scheduling.md) | Suspending long queries, and sharing cores by key and cost |
| [filtered-vectors](filtered-vectors.md) | `knn` with selective and distant filters |

## Interfaces

| Entry | Decision |
|---|---|
| [request-parsing](request-parsing.md) | JSON parsing and the HTTP layer |
| [values](values.md) | One conversion per type, missing sort values, date formats, and what fails a bulk |
| [large-aggregations](large-aggregations.md) | Exact `terms` over millions of values, without delaying other reads |
| [shutdown](shutdown.md) | Stopping a node without a failed request, and reusing pooled connections |
| [compatibility](compatibility.md) | Differential tests against OpenSearch, and the response budget |
| [scripted-updates](scripted-updates.md) | What is logged for a script, Painless's arithmetic, and fields that a script adds |
| [aggregation-types](aggregation-types.md) | More aggregation types, exact on any shards |
| [geo-points](geo-points.md) | Points and addresses as attributes |
| [nested](nested.md) | Nested variants in one row, and cheap patches of one child |
| [query-gaps](query-gaps.md) | Indexes for nested children and completions, their memory limit, and the searches that miss their target |
| [search-scripts](search-scripts.md) | Scripts in searches, evaluated by columns |
| [several-indexes](several-indexes.md) | Alias filters, merged searches, and keys with index patterns |
| [rebuild](rebuild.md) | Changing a field's type or analyzer in place |
| [scrolls](scrolls.md) | Lazily detached pins, scroll ids, and changes by query |
| [monitoring](monitoring.md) | Cluster-wide figures, CPU time per thread class, and released metric names |
| [export-snapshot](export-snapshot.md) | Long-lived snapshots, and the import and export pipelines |
| [restore-and-import-types](restore-and-import-types.md) | Versions and deletes in a restore, and the types of imported values |
| [dotted-keys-in-scripts](dotted-keys-in-scripts.md) | A dotted key as a path, and the refusal of mixed spellings |

## Verification

| Entry | Decision |
|---|---|
| [simulation](simulation.md) | Deterministic simulation, the bugs that it found, and seeded defects |
| [history-checker](history-checker.md) | Finding the commit order from outside |
| [model-test](model-test.md) | The engine and the query plans against a model |
| [released-stores](released-stores.md) | Keeping released formats readable |

## Measurement

| Entry | Decision |
|---|---|
| [time-breakdown](time-breakdown.md) | Where a request's time goes in release 0.4.0, against the store's limit |
| [peak-stages](peak-stages.md) | The local peak's cost by stage, against the rooflines |
| [baseline](baseline.md) | The version that later ones are measured against |
| [load-generator](load-generator.md) | A load generator that is not the bottleneck |
| [benchmark-answer-checks](benchmark-answer-checks.md) | Checking answers during a benchmark |
| [peer-comparison](peer-comparison.md) | A fair set-up of PostgreSQL and OpenSearch |
| [store-backend](store-backend.md) | The disk backend of the local S3 service |
| [threads](threads.md) | Scheduling, HTTP threads, shedding reads, the allocator and the shard count of one node |
| [allocator](allocator.md) | A per-thread cache of freed blocks |
| [wal-policy](wal-policy.md) | The WAL interval, hedging, duplicated and repeated segments, against latency and PUT cost |
