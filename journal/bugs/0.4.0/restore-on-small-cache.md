# A restored shard never left a node that could not open it

- **Found by:** the operator's tools tester.
- **Symptom:** a snapshot in another bucket has three shards of 20 MiB. It is restored into three nodes, of which two have caches of 400 MiB and one has 16 MiB. The restore gets 500, "the cache directory has 14663680 free bytes, and the shard needs 21525856", and the whole index stays red, although either other node has room for all of it. The coordinator logs "owner is blocked; trying another node", and the shard never moves. The same happens with two nodes, with `number_of_replicas: 0`, if one node's cache has just become full or unwritable, and if one node lacks `--repository-prefix`. It also happens to a deleted index that is restored to a time or from a `store` repository. That breaks "a standby then takes over, or up to three further nodes are tried" in docs/monitoring.md, "a node is given a shard only while that directory has the shard's size free" in docs/operations.md, and SNAP-9. Beside an unwritable cache, a new index and a clone serve within a second. The index was still red after 190 s, and served all rows at once when the small node was killed. 0.3.0 has it too.
- **Cause:** a restored shard has no known size, so `choose_new_node` ignores the space. A blocked owner is then replaced only by a standby that has opened the shard (`add_fallback_standby`), but a standby waits in `wait_for_stored_manifest` until the restore has ended, which only the owner can do.
- **Fix:** until a restored shard has had an active owner, a standby replaces a blocked owner without having opened it. The exclusions and grace periods of other takeovers bound the attempts, and each owner continues from the stored manifest.
- **Rejected:** letting standbys open the shard once its files are copied would not help an owner that cannot reach the repository or replay a history.
- **Test:** `test_restore_on_small_cache.py`.
- **Cost:** a fault that all nodes share, such as a lost file of the repository, starts an epoch per node and exclusion period. The shard has no writes then.
