# Leads of the core tester

The results are of commit 2b2e899c, on a machine whose load average was 10-130 on 32 cores.

## Client histories

The ledger checker replays each index's commit order, and compares every item and read with a model. It found no violation in any run.

| Run | Load | Faults | Applied batches | Items |
|---|---|---|---|---|
| 3 nodes, 26 kinds of fault in the draw, with stopped and jumping clocks and damaged caches | 300 s | 61 | 10,143 | 84,239 |
| 2 nodes, 19 indexes, lost seals, rejecting firewalls, stopped clocks | 300 s | 33 | 8,917 | 52,178 |
| 3 store endpoints, caches of 64-200 MiB that foreign files fill, one node with `--trust-voters` | 300 s | 56 | 6,587 | 323,914 |
| Mixed releases and an upgrade from 0.3.0, 18 indexes with pools, partitions, restores to a time, no rebuilds | 300 s | 58 | 7,382 | 153,210 |
| Pauses and partitions of up to 38 s, with catch-up from the store, on nodes of 700 MiB | 330 s | 23 | 1,814 | 87,073 |
| 4 nodes, 2 endpoints, one fault at a time. No request through another node failed | 300 s | 39 | 4,261 | 407,973 |
| 3 endpoints, faults of one endpoint with drawn durations of 2-75 s | 330 s | 21 | 3,259 | 19,145 |
| Caches of 14, 28 and 300 MiB, bulks of 600 items, partitions, drains | 270 s | 39 | 1,436 | 208,487 |
| 4 nodes, up to 4 faults at once, mostly stopped clocks, 31,000 fast reads | 300 s | 54 | 3,779 | 31,751 |
| One of 3 endpoints restarts empty, and its objects are put back (2 runs) | 340 s | 17 | 3,342 | 19,853 |

That is 51 minutes. All but the last row include splits and alias swaps, and most include rebuilds, write blocks and external versions.

**Falsified records.** The checker caught 32 of 32 alterations of eight kinds, and 12 of 12 reads whose answer was replaced by an earlier or a later one. It caught 5 of 8 reads that were only shifted by 0.5 s; such a shift need not cross a write.

## Other runs

| Run | Result |
|---|---|
| 0.3.0 writes pools, objects are lost, a full or rolling upgrade follows, and the objects are put back (12 runs) | No lost write. Two runs ended with the documented report of a segment behind a seal |
| 130 changes by query during 19 drains, 13 joins, splits and rebuilds | Every count was right. None failed. One background task's result was a 404 during drains, as documented for a node that stops |
| 153 changes by query during kills, pauses, drains, write blocks, splits and rebuilds | Statuses and counts were right. No row changed twice |
| 1,614 older external versions within a `gc_deletes` of 3 or 6 s, in those two runs | All got 409 |
| Dynamic objects and dotted keys during held, cancelled and completed rebuilds, against a freshly loaded index (about 300 seeds) | No difference. Hand-written cases gave "enabled object misses rows" and "rebuild accepts unfit write" |
| Bulks against their items one at a time, also with shuffled keys and without unused upserts (about 425 seeds) | "Point patch refusal". One other difference was a mapping that a rebuild had switched in only one of the twins; it was not examined further |
| A multi-valued `index.sort.field` under patches, splits and rebuilds (13,440 searches) | No wrong answer |
| Bulks of scalar patches, scripts and deletes of 2,500 rows with thousands of tags, children, completions or words | Atomic. More patches gave "sort index tears bulk" |
| A standby is paused for 50 s under 19 MB/s, on nodes of 512 MiB | No write was refused |

## Seen, without a report

- In one ledger bulk, a patch with a new field got 429 alone while the other 8 items were applied. That matches rule 3 of dynamic mapping, but docs/guarantees.md does not list it as an exception to atomicity.
- `_cancel` of a rebuild gave no answer for 60 s while merges were paused. The rebuild had probably switched already.
- After one segment was put back over a seal, health was still green when the nodes were stopped about 15 s later, and `inspect` reported it. The owner's listing interval may explain that.

## Not tried

- Catch-up behind more than 512 MiB of log. The runs replayed only some hundred batches from the store.
- Leaked reservations of disk space, and a `Release` that a partition loses.
- A bulk that is admitted at cluster version 4 and dispatched at version 5. By the code, it is not exempt from the output limit.
- Forecasts delay the other jobs of `Pool::Query`: large replies and the gateway's analysis.
- Expensive bulks with n-grams under mixed releases, and standbys with less memory than their owners.
- MinIO, zones and TLS.
