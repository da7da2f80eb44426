# A snapshot succeeded with a file that the repository had lost

**Found by** the snapshots tester. After a repository lost one file, every later snapshot reported `SUCCESS` and none was restorable.

**Cause.** A snapshot reused each file that an earlier descriptor named.

**Fix.** It lists the repository, and reuses a file only if each chunk is there with its size, and the file has its checksum. The first fix compared only the sizes, and so reused altered bytes; ETags would miss damage below the store.
Otherwise it copies the file into its own directory. Repairing the old copy was rejected: with its last chunk present, an
interrupted copy of a corrupt source would look complete. An unreadable descriptor no longer blocks new snapshots.
A snapshot in the cluster's store had the same mistake, and now lists its files before it pins them.

**Tests.** `snapshot_copies_the_files_that_its_repository_has_lost_or_altered` with the seeded defect `reused-file-not-verified`, `test_successful_snapshot_reuses_no_corrupt_file`, `snapshot_in_the_store_succeeds_only_with_its_files`.

**Cost.** One listing of the repository per snapshot. In the cluster's store, two GETs and a listing per shard. A snapshot downloads every file that it reuses, at up to `max_restore_bytes_per_sec`, so its duration follows the size of the index and not of the changes.
