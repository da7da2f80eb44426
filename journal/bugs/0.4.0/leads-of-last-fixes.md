# Leads of the tester of the last fixes

The results are of the last release build for this round, with the sources at 2e0be265. "Before" is this round's build without these changes. The machine's load average was 18-114 on 32 cores.

## The coordinator's failure

Three nodes, one standby per shard, and a store of 20-40 ms. The ranges are of the longest pause per fault, in seconds.

| Fault | Shards | Now | Before |
|---|---|---|---|
| SIGKILL, writes | 3 | 0.29-0.35 (8) | 0.30-0.36 (6) |
| SIGKILL, writes | 6 | 0.44-0.53 (8) | 0.41-0.50 (6) |
| SIGKILL of an idle cluster, writes, load average 84-114 | 6 | up to 0.61 (22) | up to 0.64 (22) |
| SIGSTOP while it owns shards, writes | 3 | 0.79-1.21 (5) | 0.85-1.06 (3) |
| SIGSTOP while it owns shards, writes | 6 | 1.22-1.86 (12) | 1.17-1.30 (8) |
| SIGSTOP, writes | 24 | 1.10-1.72 (6) | 0.97-1.33 (6) |
| SIGSTOP beside 40 indexes of 3 shards, writes | 6 | 1.35-1.95 (6) | 1.09-1.36 (6) |
| SIGTERM, writes | 6 | 0.11-0.17 (6) | 0.12-0.35 (6) |
| Lost machine, searches | 3 | 0.98-1.18 (12) | 0.83-1.14 (12) |
| Lost machine, searches | 6 | 1.08-1.95 (28) | 1.03-1.34 (28) |

No request failed. The script of "trailing standby tears bulk" passes, with both controls. Its proxy never refuses a connection, so it does not reach the exemption of 1e74fa10.

Three ledger histories of 230-240 s had 199 faults, aimed at the coordinator with a probability of at least 0.85, and 22,085 acknowledged batches with 184,205 items. The checker found no violation. The third began with one node of 0.3.0; five deletes were revived within `gc_deletes` before cluster version 5, as documented, and none after it.

## Other runs

| Run | Result |
|---|---|
| 4,560 random text queries against OpenSearch 3.5, the build before, and a cluster with one node of 0.3.0; 1,675 of them with redefined default analyzers | 766 are closer to OpenSearch than before. Further from it: "nested cross fields refused", and one query with `operator: and` beside `minimum_should_match` |
| 1,321 searches with exact fuzzy keywords or `more_like_this` in `rescore`, filters, functions, collapses and `top_hits`, with and without `dfs_query_then_fetch` | No new difference |
| Restarts of 1-3 nodes of 1 GiB after a large bulk, in 8 layouts | All rows, with peaks of 546-876 MiB. Before, three of four layouts exceeded the memory. A deferred replay took 17-39 s, against 8-19 s in the two of them that ended before |
| 24 endpoints with four keys, after the deletion of a red index | No key with patterns saw its name |
| 322 pairs of a date format and a value | Only the rounding of negative fractions differs from before |

## Seen, without a report

- With the format `date||epoch_millis`, `2024` is indexed as a time in 1970, and OpenSearch reads a year. The journal says so, but the README and the expected failures list only refusals.
- `cross_fields` with `operator: and` and a `minimum_should_match` of 2 finds rows, and none in OpenSearch. The build before differs too.
- `cross_fields` over a `_2gram` field and a text finds more rows than OpenSearch, as before.
- With `boost_terms`, the scores of `more_like_this` differ from OpenSearch's by a few percent, as before.
- `/_cluster/health/*` omits a deleted red index even for the operator, whereas `_all` reports it.
- Beside a node of 0.3.0, suggestions and `more_like_this` miss the keywords of nested children on that node's shards.
- After a failover, three replicas of an index once logged the error "has no restore point" for the shards of another. It did not recur.

## Not tried

- A store with S3's latency, on which the reads after a coordinator's loss could reach the 3 s of writes.
- Lost objects during the ledger histories.
- The cursor over the highest integer.
- The seeded defects of 31f20a1b, which need a build. Its tests were only read.
