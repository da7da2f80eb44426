# Leads of the tester of the fixes to rebuilds, restores and health

## What ran
| Subject | Runs | Result |
|---|---|---|
| Mappings of rebuilds: conflicts, templates, nested objects, vectors, points, odd keys, concurrent writes and `PUT _mapping` | 43 cases, 27 of them also on the earlier build | `rebuild-overrides-mapping`, `rebuild-skips-unfit-values` |
| A long scan of 48,000 rows with 199 templates | 2 nodes, and 1 as the control | `rebuild-scan-never-ends` |
| Cancelled and concurrent scans | 2, a control and the test | `rebuild-holds-exports` |
| A rebuild under writes of new fields, on 3 nodes | 1 kill of the coordinator, 1 split, 4 clones | The source was complete. `copy-during-second-scan` |
| Scripts and patches that a pending mapping refuses, then a crash, a replay and a restore to a time | 2 runs of 4 indexes and 8 updates | Equal rows and versions |
| A repository shared with 0.3.0: 4 forms of restore, a deletion by 0.3.0, a snapshot and a rebuild at version 4 under an upgraded coordinator | 1 | As documented |
| A restore beside 1, 2 and 3 small caches | 3 | 200 within 4.4 s, with all rows |
| A restore from a repository that answers 403 or 404 for 12 s | 2 | 200 within 0.4 s after the fault |
| A restore of a lost or corrupt file on 3 and 5 nodes | 5 | 500 after 18 s in the 4 that waited, as before. The corrupt file is counted, and the index serves 1.4 s after its repair |
| Health with 500, 403 or no reply for table files, 500 for manifests, 403 for histories, on 3 nodes | 5 | Yellow after 5 or 12 s, and green within 1 s after the fault. No failed or lost write, and no owner was replaced |
| A split, a paused coordinator and a drain under writes to a history, then 4 restores to a time | 1 | No failed write, the slowest took 0.6 s, and all restores were right |

## Changed tests
No existing test is weaker.
- `splits.rs` and `final_flushes.rs` lose only `should_panic`, and get new names; one also a shorter message. Seeds, faults and conditions are the same.
- `slow_handovers.rs` moves the same rule into a function. `histories.rs` and `snapshots.rs` only gain tests.
- `no-clock-limit.patch` changes one line of context. Every seeded defect still applies.

## Not tested
- 70b747b2, 92fdb8d3, f38fd5b2 and 0fc2dcde were read, but their own triggers were not run: a slow store, a partition in a split, a clock's step.
- A shortage of disk space on all nodes under the new rule of `is_disk_shortage_shared`, and the 429 after a stall of 30 s.
- A rebuild that fails during its scan should keep its export as a cancelled one does.
- `Pausing merges pauses it` does not hold for the scans, which run during the pause.
- A rebuild to `strict` succeeds although rows have unmapped values. A script that changes such an object then gets 400. The earlier build is the same.
- A rebuild of one analyzer now fails if unrelated stored values vary in type. The journal records that as a cost.

## A second reader of the last changes

From the code alone:

- The simulation counts a 404 for a table file's PUT or DELETE as a loss too, which excuses `TableLost` in more runs than it must.
- `gateway/staging.rs` and `gateway/delete_lease.rs` still wait for the query timeout on the write path.
- A page that counts as undelivered is still sent, so a client that half-closes its connection at that moment can get it twice.
- `tests/api/query.rs` builds the expected query of `knn_score` with the product's own function.
