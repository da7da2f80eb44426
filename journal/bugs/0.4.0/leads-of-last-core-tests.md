# Leads of the last core tester

The results are of the release build for this round, with the sources at ee8ad67d. The machine's load average was 20-170 on 32 cores.

## Client histories

The ledger checker replays each index's commit order, and compares every item and read with a model. That includes scrolls, points in time, exports and external versions. It found no violation in any run.

| Run | Load | Faults | Applied batches | Items |
|---|---|---|---|---|
| 3 nodes: kills, empty and old caches, partitions, rejecting firewalls, stopped and jumping clocks, store faults | 330 s | 87 | 11,489 | 96,291 |
| Caches of 24-40 MiB that foreign files fill, paused merges, bulks of 200 items, partitions, pauses | 300 s | 60 | 7,547 | 359,729 |
| Two nodes of 0.3.0 among 3, pools, partitions, then an upgrade | 300 s | 57 | 10,956 | 65,398 |
| 3,542 lost segments, seals, links, markers and other objects, put back in random order, with kills and stopped clocks | 300 s | 17 | 6,437 | 54,898 |
| 4 nodes with `--trust-voters`: 38 lost seals, stopped clocks, 908 damaged cache files | 300 s | 31 | 6,412 | 54,452 |
| One node of 0.3.0 among 3, partitions, drains, store errors | 300 s | 64 | 7,411 | 63,043 |
| `--trust-voters`, one fault at a time | 300 s | 29 | 5,915 | 51,160 |

That is 35.5 minutes.

- **Large bulks.** Six runs also sent bulks of 2,000 or 4,000 rows, and counted the rows per bulk about 2,600 times each. None was torn, stale or applied after a refusal.
- **`gc_deletes`.** Five runs sent older external versions within a retention of 3-8 s. 9,301 got 409, and 4 revived a row. Two of those are "partition shortens delete retention". The other two followed a pause or a stopped clock of their gateway, which the README lists. A mixed cluster at version 4 revived rows often, as documented.
- **Availability.** In the last run, no write or search through another node failed. Two bulks took 4.2 and 4.4 s; there was no control without the machine's load. The bound of 250 ms for searches was not checked.
- **Falsified records.** The checker caught 24 of 24 alterations of eight kinds. It caught 2 of 6 reads that were shifted by 0.5 s; such a shift need not cross a write. The checks of large bulks were not falsified.

## Other runs

| Run | Result |
|---|---|
| 28 clusters of 10 indexes. All nodes are killed, each index loses other objects, and those return in random order | With caches, no write was lost. Without them, the documented losses of a log's end, and "seal ignores flushed sibling" |
| 14 such clusters in which at most one node is killed and the others are paused | Two losses, of the kind "returning cache reports no loss". 5,103 objects were lost in all 42 |
| A standby is paused or cut off until it is removed, the coordinator is killed, and a log's end is lost (12 cases) | All were red. A shorter partition gave "trailing standby tears bulk" |
| A store outage of 18 s on 3 nodes | With `--trust-voters`, reads were right for 14.8-15.0 s and took at most 30 ms. By default they got 503 after 10 s. Writes got 504 after 20 s |

## Seen, without a report

- A lost link and its marker, a failover and a pause of the other nodes made shard 0 red with a shared segment that "was put back", although that segment was never removed. No write was lost. Seen once.
- In two ledger bulks, an item with a new field got 429 alone. That matches rule 3 of dynamic mapping, which docs/guarantees.md does not list as an exception to atomicity.
- A delete whose node was cut off for 12 s sometimes got 504, "no longer remembers the outcome", before the write's 20 s.
- A node of 0.3.0 once logged a missing segment, "another shard has flushed a batch whose outcome this log lacks", although no object was lost. It recovered.
- The red shard behind a lost seal, which the README lists, appeared in the run with lost seals.

## Not tried

- How much of an undelayed delete's `gc_deletes` a change of owner costs. By the code, up to 1 s.
- A trailing standby with a lost link, or beside a pool of 0.3.0.
- Deleting and creating an index again under stopped clocks.
- Catch-up from the store across lost objects.
- Several endpoints, MinIO, zones and TLS.
