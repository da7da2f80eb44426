# The health of every index names another tenant's deleted red index

- **Found by:** the tester of the fixes to takeovers, deletes and scrolls.
- **Symptom:** `billing` has a history and is red because WAL segments are lost. A key `read[shop-*]` gets `green` without reasons for `/_cluster/health/shop-1`. The operator deletes `billing`. The same request then gets `yellow`, and the reason "the history of the deleted index [billing] lacks its last writes", with the index's id and the paths of its objects. That breaks SEC-4: such a key's listings omit other indexes. An intact index is also yellow for as long as that history lasts, although the same damage did not affect it before the deletion. **d75c7720 has caused it:** the preceding build answers `green` without reasons.
- **Cause:** `get_status` puts the text into `ClusterStatus::reason`, which so far described only the whole cluster, as in an outage of the store. `fetch_index_status` (`handlers/cluster.rs`) filters the shards by the key and by the request's patterns, but keeps that reason and lowers every selection to yellow for it. The reason needs its index's name as a field, so that it can be filtered like a shard.
- **Fix:** a key with patterns, and a request that selects indexes, do not get that reason. It is recognized by its start, so no message has changed.
- **Test:** `test_health_omits_a_foreign_deleted_index` in `test_health_of_deleted_index.py`. It passes without the deletion.
