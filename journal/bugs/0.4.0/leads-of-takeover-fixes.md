# Leads of the tester of the fixes to takeovers, deletes and scrolls

The results are of a release build with 8ef50cea. The machine's load average was 60-110 on 32 cores.

## Client histories

The ledger checker found no violation in 7 runs of 150-220 s, with 239 faults, 49,057 applied writes and 374,626 items. Each had an index with a history.
The runs covered single faults, all faults, 16 quiet indexes, PUTs of 300-600 ms, lost objects, 4 nodes, and two upgrades from 0.3.0, one of them with 20 quiet indexes.
Older external versions revived rows within `gc_deletes` only in those two, and only before cluster version 5, as documented.

## Results by commit

| Commit | Run | Result |
|---|---|---|
| 8ef50cea | Its own test | Fails: `trailing-standby-still-in-sync.md` |
| | The same with an owner that is not the coordinator, and a slow link afterward (6 runs) | Red, as promised |
| | Kills of the coordinator, on a store with 20-40 ms | Writes paused for 0.36-0.56 s, and for 0.38-0.58 s before the commit. With 40-80 ms and 24 shards, both builds took about 1 s |
| 1be0702e | Lost logs beside flushed shards | `replay-point-blocks-export.md`, `seal-beside-lost-outcome.md` |
| | 14 clusters of 10 indexes with random losses | One index stayed red after the repair, of the second kind. The other losses had no proof, or a manifest was not put back last |
| a3eaca63 | 8 ways to lose one or two nodes, planned stops, new node ids | No wrong health after a loss; see `health-flickers-after-losses.md` |
| b60f093d | A split that a lost table file cancels, then a split or a deletion under writes, on real processes | The preceding build lost 17 and 4 acknowledged rows in its 2 splits. This one lost none in 3 splits and a deletion |
| 5628e0f1 | A corrupt file of one or two chunks, after a split or a restore, and with a drain | Repaired in 4-7 s. If the cache's copy is corrupt too, the shard is red |
| 871e3913 | About 750 deletes with PUTs of 0.4-2.5 s, most with failovers and splits | No revival within `gc_deletes` |
| | Deletes during three kinds of stall of the store | 504 after 20 s, like other writes |
| 9c15f0bc | About 2,700 scrolls with aborted reads, kills, pauses, drains, a node of 0.3.0, TLS and pipelining | No page was skipped or repeated |
| c62ad21c | About 45 tasks with kills, pauses, drains, splits and stalled logs; closed and deleted indexes | No row changed after a 404 |
| 5282e866 | 9 nodes, and a kill and a drain of the coordinator | A write to a history took as long as another |
| a4e7e900 | 41 deletions beside a node of 0.3.0, and an upgrade with a kept entry | Right |
| 19679e6b | 7 incremental snapshots, 3 denied descriptors, 4 deletions | The other 3 were restored in full, and nothing remained at the end |
| e11c36a7, d75c7720 | 202 restores, with `inspect`, health and `_cat/recovery` under faults; 3 kinds of damage in a deleted index | Right; see `health-reveals-deleted-index.md`. The figures of `_cat/recovery` were not checked |
| b13caec1 | 420 restores after random sequences of indexes, aliases, templates and splits | All matched a model |

## Seen, without a report

- With a fault every 3-7 s and `gc_deletes` of 6 s, 13 of 114 deletes lasted over 16 s, and 5 of 129 in the preceding build. That was one run each.
- Three bulks took 4-4.9 s while a node was down, beside rebuilds or a split. There was no control.
- Two of three nodes are stopped by SIGTERM with the third, which alone starts again. Health is green without a standby, in both builds.

## Not tried

- **AVAIL-1 with fb84e0e2.** Only that commit makes a coordinator's failover read the other shards, about three more round trips to the store. The 0.6 s had 0.05-0.15 s to spare.
- The estimate of postings on disk in 871e3913, and a stopped or stepping clock with 5282e866.
- A task whose node is removed early by a rejecting firewall, while its prepare is delayed.
- Zones, MinIO and several endpoints.
