# A merge that did not fit made all nodes unhealthy in turn

- **Found by** the availability tester. After deletes, each owner repeated a reclamation that failed with ENOSPC, although a quarter of its cache was free.
- **Cause.** Only some merges checked the free space. Reclamation, merges of runs, pack merges and training did not.
- **Fix.** Every merge is planned within an `OutputLimit`: it takes fewer files, or its runs enter the base without a rewrite. Its writes count against a reservation, so a wrong estimate fails the job and not the disk. The rewrites after a split follow the same budget.
- **Splits.** With the budget alone, a split of 120 MiB on caches of 170 MiB filled them, and the shard then moved to an equally full standby and stayed red. Each child merged the shared packs in its own order, and moved rows to low ids while their old copies stayed in shared files. With under 1 GiB of space for writes, children now rewrite packs in one order and move no row until that is done. A full owner is replaced only if some node has much more space, or if it cannot adopt its manifest.
- **Tests.** `reclamation::disk_space::reclamation_and_purge_take_as_many_files_as_fit` and `split_on_small_caches_frees_the_shared_files`. The latter first failed because a failed rewrite waited 60 s for the deletion of its own input.
- **Cost.** No merge produces a file above a tenth of the cache, so a cache under 10 GiB can have more files.
