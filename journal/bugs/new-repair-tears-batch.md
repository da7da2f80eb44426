# A repair restored only one shard's part of a batch

**Found by** the replay audit. Two logs lost their ends, and the claimant could prove that for only one. The other was sealed at once. After a complete repair, searches saw 9 of the 20 rows of one bulk.

**Cause.** A repair marker held back only its own shard, and no shard checked whether another had been sealed without a batch that it commits.

**Fix** (`replica/log_check.rs`, `replica/log_positions.rs`). Unless its replica is in sync, a claimant:
1. asks all members for their cached positions of the index's logs, and continues after 250 ms without those that do not reply;
2. waits while another shard has a repair marker, or a log that ends before such a position. It checks its own log first, so no two shards wait for each other;
3. refuses a log that commits a batch above another shard's `sealed_timestamps`. That happens if nothing proved the loss and the segments returned between two shards' takeovers. The reason names the first segment to delete.

A simulation of an accepted loss then showed two more faults, both covered by `no_read_sees_part_of_a_batch_when_a_loss_is_accepted`:
- In 13 of 24 seeds, a read combined the first reopened shard with another shard's standby that still had the lost batches. Once a takeover succeeds after a failure, the coordinator now routes to no replica of an earlier epoch in that index.
- An attempt that ran while the marker was deleted stored it again. An attempt that has listed the marker no longer does.

**A rejected idea.** The other shard's last prepare cannot stand for `sealed_timestamps`, because its new owner soon logs a freeze.

**Tests.** `cache_of_another_node_proves_the_loss_of_a_log_end`, `no_shard_seals_its_log_during_the_repair_of_another` and `shard_replays_no_batch_that_another_was_sealed_without` failed before. The audit's script finds all 20 rows, with either cache.

**Cost.** Such a takeover takes one more round trip, or 250 ms while a member is down. A repair holds back such takeovers in the whole index. After a failed takeover has succeeded, queries wait for the index's other pending takeovers. Every node that is asked keeps a position file per shard.
