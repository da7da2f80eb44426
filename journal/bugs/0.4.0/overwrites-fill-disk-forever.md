# A burst of overwrites stopped an index's writes permanently

- **Found by** the availability tester: 20 s of overwrites of 30 MiB of rows filled caches of 300 MiB, and every flush and merge then failed with ENOSPC.
- **Cause.** As in [paused-merges-fill-disk-forever](paused-merges-fill-disk-forever.md). In addition, no run was reclaimed before it entered the base after 45 s.
- **Fix.** The same budget. When space is short, files of any tier and age are purged: from 50% dead bytes, and from 3% once writes slow down.
- **Test.** `reclamation::disk_space::overwrites_of_several_times_the_capacity_fill_no_cache`.
- **Cost.** Near the limit, a merge can write 31 bytes to free one.
