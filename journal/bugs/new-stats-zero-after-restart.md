# `_stats` reported a partial count as complete after a restart

Found by the requests audit: while shards opened, 3,000 rows were reported as 0 with `_shards.failed: 0`.

**Cause.** Only a shard without an owner counted as failed.

**Fix.** A shard whose sizes are unknown counts as failed too. There is no cost.

**Test.** `statistics_count_a_shard_with_unknown_sizes_as_failed`.
