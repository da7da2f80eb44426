# Writes never resumed after paused merges had filled the cache

- **Found by** the availability tester. With merges paused, overwrites filled a cache of the documented size. After the pause every write still got 429, 99% of the files were dead, and health was green.
- **Cause.** Admission ignored the free space, so flushes took the last byte and no merge had space for its output. Failed jobs were only logged.
- **Fix.** One budget per node (`replica/disk_budget.rs`). Owners refuse writes unless all flushes and a merge reserve fit. Files are sized to that reserve, and each merge and download reserves its space. Near the limit, the files with the most dead bytes are purged first (`MergeGoal::DiskSpace`). Deletes pass while their flush fits. Health and `_flush` or `_forcemerge` name a job that keeps failing.
- **A node that is already full** has no space for any output. Its owner runs purges and the flush in memory, uploads them, commits one manifest and reopens the shard (`maintenance/space_recovery.rs`). Checked on a cache that 0.3.0 had filled: writes resumed 12 s after the start, with the same rows.
- **Rejected.** Dropping only the files that are entirely dead: a merge keeps every entry whose row has an unflushed change, so after overwrites no file looks dead until the flush, which does not fit. Installing outputs from the heap without reopening: paging evicts mapped ranges, which is unsafe for heap memory.
- **Tests.** `reclamation::disk_space` in the simulation: `writes_resume_after_paused_merges_have_filled_the_caches`, `node_that_starts_with_a_full_cache_frees_it`, `cache_that_is_full_of_live_rows_accepts_deletes_and_then_writes`, `shard_that_outgrows_its_owner_moves_to_a_node_with_space`, `health_and_requests_name_a_failing_flush_on_a_single_node`.
- **Cost.** An eighth of a cache, up to 1.25 GiB, holds no rows. Small caches get smaller files and earlier flushes. A shard is red for seconds while it reopens.
- **Not fixed.** If 0.3.0 has accepted more live rows than the cache holds, the node needs more space, and health says so.
