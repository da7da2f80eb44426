# A snapshot succeeded with a file that the repository had lost

**Found by** the snapshots tester. After a repository lost one file, every later snapshot reported `SUCCESS` and none was restorable.

**Cause.** A snapshot reused each file that an earlier descriptor named.

**Fix.** It lists the repository, and reuses a file only if each chunk is there with its size. Otherwise it copies the file into its own directory. Repairing the old copy was rejected: with its last chunk present, an
interrupted copy of a corrupt source would look complete. An unreadable descriptor no longer blocks new snapshots.
A snapshot in the cluster's store had the same mistake, and now lists its files before it pins them.

**Tests.** `snapshot_copies_the_files_that_its_repository_has_lost_or_truncated`, `snapshot_in_the_store_succeeds_only_with_its_files`.

**Cost.** One listing of the repository per snapshot. In the cluster's store, two GETs and a listing per shard. A reused chunk with altered bytes and the right size is noticed only by a restore.
