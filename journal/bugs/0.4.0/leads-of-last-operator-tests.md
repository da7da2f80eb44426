# Leads of the last operator tester

The code was read at ee8ad67d. **About 2,680 backups were restored and compared**: snapshots, restores to a time, clones and imported exports.
One reported success with other rows (`restore-of-alias-name`), and one export could not be imported (`export-row-exceeds-write-limit`). No upgrade lost a write.

## What was run

| Check | Compared restores | Result |
|---|---|---|
| `backup_load.py`, 9 runs of 200-240 s, with kills, pauses, drains, store faults and 69 partitions by nftables. 4 ran on MinIO, 2 started on 0.3.0, 1 had two endpoints, 1 a limit per key, and 2 had exports | 1,223, of which 147 imports | No violation |
| `shared_repository_load.py` on MinIO: three clusters in one repository, with 169 deletions and 26 faults | 132 | No violation |
| Six concurrent requests per index, out of splits, their cancellation, deletion, `_close`, blocks, rebuilds, purges, snapshots and clones; 131 indexes, half of them under faults; again after a cold start | 280 | Equal |
| Each object below `indexes/` of a stopped store deleted or corrupted, with a history, a snapshot, a clone and a split; written by this build and by 0.3.0. 296 cases | 570 | `inspect` reported 184. In all others, every row and restore was right |
| The same for links, shared logs and `cluster/`, and the object put back; 76 cases | 156 | `inspect` and health agreed, and the repair worked |
| Each object of a repository of both releases deleted, corrupted or truncated, and put back | 30 | An error, and then equal rows; or the object was not needed |
| Shards of about 17 MB on MinIO, with resets, drops and kills of MinIO during the copies, restored into a second cluster | 8 | Equal, also after a cold start |
| Repositories in a versioned and in a locked bucket of MinIO, and in an emptied one | 8 | Equal |
| 21 `base_path`s with spaces, `%`, `#`, `?`, Unicode and the layout's own names | 21 | Equal. 4 invalid ones got 400 |
| Splits, rebuilds, mappings, clones, snapshots and `_reindex` of a restored index; in one of two runs during its copy | 32 | Equal |
| Exports after unusual changes of mappings and settings, with extreme values and rows above the limits | 79 | Equal sources and versions; see lead 1 |
| Year rows of 0.3.0 in blocked, closed, split, rebuilt and nested indexes, restored after the upgrade and in a new cluster | 45, by counts | Repaired within 25 s |
| Upgrades with TLS and keys: rolling from 0.3.0 and 0.2.0, and a full stop of 0.3.0. Those of 0.3.0 had a running snapshot, restore and rebuild | 32 | Equal. No request failed, except on a stopping node |
| `upgrade_load.py` with partitions, faults and splits: 4 runs from 0.3.0, 2 from 0.2.0 | | No violation |
| Histories of 18 indexes of 0.3.0 with a pool, with and without `_flush` before the stop. The changelog's repair of a snapshot with a lost and an altered file. `--skip-red-shards` of a damaged clone | 44, of which 40 by counts | Right |
| The oldest time of a history during 760 s at cluster version 4 | 24 | Equal; `restart-delays-cluster-version` |
| docs/alerts.yml on Prometheus 2.42: a healthy cluster, a paused store, lost nodes, a corrupt file | | `search-alert-always-fires`, `green-without-standby`. The other alerts were right |

## Seen, without a find

1. `PUT _mapping` accepts a `_meta` of 63 levels. The export of that index then fails with "JSON nesting exceeds the limit of 64 levels".
2. A shard's lost manifest also makes its `store` snapshots and its whole history unrestorable, with a 500 or 503. The manual says that times up to the last flush of a red shard can be restored.
3. A clone through an alias with a filter has all rows. An export refuses such an alias.
4. A snapshot of `*,-alias` has that alias's indexes, as the changelog says. A restore with the same `indices` gets 404.
5. `freshdex status` exits with 0 when health is red.
6. By reading: `FreshdexStandbyMissing` says "shards lack a standby" and "No data is at risk" for every yellow shard. That includes a full cache and a segment that has replaced a seal.
7. A hybrid search of a restored index whose default pipeline is absent gets 400. A deleted index with a history frees a full cache as fast as one without.

## Not run

- The changelog's repairs other than that of snapshots, and the `.memory` quarantine across releases.
- Damage to the pools of 0.3.0; a deleted index with a history that is quarantined.
- Azure and Google Cloud Storage; wrong wall clocks; shards above 20 MB.
- `FreshdexMergeLagHigh`, `FreshdexSlowNode`, `FreshdexOverloaded` and `FreshdexStandbyMissing` up to their firing.
