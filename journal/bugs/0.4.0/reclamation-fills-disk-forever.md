# A merge that did not fit made all nodes unhealthy in turn

- **Found by** the availability tester. After deletes, each owner repeated a reclamation that failed with ENOSPC, although a quarter of its cache was free.
- **Cause.** Only some merges checked the free space. Reclamation, merges of runs, pack merges and training did not.
- **Fix.** Every merge is planned within an `OutputLimit`: it takes fewer files, or its runs enter the base without a rewrite. Its writes count against a reservation, so a wrong estimate fails the job and not the disk. The rewrites after a split follow the same budget.
- **Test.** `reclamation::disk_space::reclamation_and_purge_take_as_many_files_as_fit`.
- **Cost.** No merge produces a file above a tenth of the cache, so a cache under 10 GiB can have more files.
