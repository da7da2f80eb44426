# Leads of the operator's tools tester

The build under test is 2b2e899c. No backup that reported success restored wrongly, and no upgrade changed a `_source` or a `_version`.

## What was run

| Check | Count | Result |
|---|---|---|
| Random mappings, writes, rebuilds and splits over 0.3.0 → 0.4.0, 0.2.0 → 0.4.0 and all three. Rows, versions, mappings, hits and doc values were compared | 180 indexes; 220 upgrades, 640 restores to a time, 385 of snapshots, 800 imports | 15 differences, all from lead 1 |
| Snapshots of version 5 without Danish fields, restored into a mixed cluster at version 4 | 36 | Equal |
| The changelog's repairs after damage by 0.3.0: child patch, sort field, failed rebuild, dotted key before `nested`, point in an array, point out of range, Danish (9 mappings), `completion`, `norms`. Checked again after a cold start | 9 causes | All work, except lead 2 |
| `backup_load.py` during upgrades and downgrades, with faults | 3 runs of 120 s | No violation |
| `upgrade_load.py` from 0.3.0 with TLS, keys and zones; 2-4 nodes, up to 20 indexes | 3 runs without faults, 2 with | No violation, and no failed request without faults |
| A shard of 103-113 MB on SeaweedFS, with the coordinator paused during each copy and each node during each restore | 3 snapshots, 3 times, 2 restores in a new cluster | Equal |
| 288 shards and 1,462 repository objects on SeaweedFS, with deletions | 4 snapshots, 2 restores | Right counts; nothing remained |
| A copied prefix with a history, a clone, a split and a running snapshot, beside the original | 3 runs | Right counts in both clusters |
| Restores to the milliseconds around rebuilds, splits and new fields | 258 times | Consistent |
| Restores to times within both passes of a rebuild, also across the upgrade | 45 | Consistent once the copy had finished the second pass |
| Replays of scripts, external versions and changes of `gc_deletes`, half of them written by 0.3.0 | 36 times | Equal |
| Restores to times during which another program filled the cache | 4 runs, 86 restores, some of snapshots | Equal |
| An upgrade on a cache that 0.3.0 had filled, and restores to times across it | 3 runs, 30 times | 25 equal; see lead 3. The log did not show whether a merge in memory ran |
| Restores, clones and splits on full and on immutable cache directories | 6 runs | Right after the repair; see `restore-on-small-cache`. A read-only remount of a running node's cache fails with EBUSY, so `chattr +i` stood in |
| Exports with extreme values, names, limits and settings | About 40 indexes | The imports succeeded, with equal rows |
| Year repair under writes, with a split, mass deletes, a kill, a rebuild or a clone | 4 runs of 60,000 rows | Complete |
| Purges of upgraded, restored, cloned, closed, blocked and split indexes | 10 indexes | Gone within 340 s, and within 460 s for the clone |
| A quarantine of 0.3.0, then a rolling upgrade | 1 | The shard serves on the first upgraded node |
| Remembered deletes in restored indexes, also in another cluster | 3 | Kept for `gc_deletes` |

## Seen, without a find

1. In 7 or more of 60 small indexes, the year repair had not run 3 s after the upgrade was green. It had 15 s later. The README's known issue covers that. A restore of a snapshot of 0.3.0 also returns before its repair has ended.
2. If an index has a top-level and a nested Danish field, `POST /_freshdex/rebuild/{index}` with `{}` is acknowledged and corrects neither. docs/analysis.md says to load a new index, but the changelog's table reads as if only the nested field needed that.
3. On a cache of 100 MiB that the source had filled to within 3-9 MiB, 5 of 30 restores to a time got 500 and stayed red for a further 30 s, after the source was deleted. The replay has no merge in memory. That is below the documented free space.
4. A `store` snapshot and a clone of an index whose table file is corrupt in the store report success, and serve from the cache. A new standby of the clone cannot open it.
5. Cluster 0.3.0 restores a snapshot of version 5 with status 200, and its `term: 2020` then misses the year rows. Nothing refuses that downgrade.

## Earlier leads

| Lead | Result |
|---|---|
| upgrade 1 | Confirmed: `snapshot-beside-lost-manifest` |
| upgrade 3 | The shard was red within 20 s of the loss, in one run |
| upgrade 5 | The corrupt file is still not uploaded again, and a new standby is yellow: `corrupt-file-without-alert` |
| upgrade 6 | Confirmed: `merge-lag-of-quiet-shard` |
| upgrade 7 | Still 400, and still undocumented |
| upgrade 8 | An index with `search.default_pipeline` restores into a cluster without that pipeline, and a plain search succeeds. A hybrid one was not tried |
| upgrade 9 | Confirmed: 1 hit in the source, 0 in the import. The manual promises only sources and versions |
| upgrade 10 | Confirmed: the import succeeds, and a query of a child's field gets 400 |
| availability 1 | A shard of 91 MiB on caches of 160 MiB had finished its rewrites within 30 s. 120 MiB was not tried |
| availability 2 | Still so for errors of the store: `stuck-flush-keeps-health-green` |
| availability 5 | An idle node replaced the unwritable standby after 80-100 s |

## Not run

- Upgrade leads 2, 4, 11 and 12, and availability leads 3, 4 and 6-8.
- The changelog's repairs that only send the data again, those for pgsync, and those for repositories.
- Network partitions during an upgrade; MinIO; a real Prometheus; the `.memory` quarantine across releases.
- A snapshot of version 5 with history objects, restored by an owner of 0.3.0.
