# A segment that replaces a seal is replayed by a takeover before the next flush

**Found by** the recovery audit. A segment was put back after its log had been sealed, and the node restarted. Conditional writes since the seal were reverted, with green health. If the segments replaced all seals, the shard stayed red. `dd3df4c` does the same.

**Cause.** The end of an epoch reached the manifest only with the next flush, and the replay ignored it.

**Fix.** A takeover ended with a GET that confirmed its claim. That is now a conditional PUT of the manifest with `epoch_ends`, so each end is durable before the next epoch is written.
A recorded end stands for its seal in every reader: the replay, `inspect`, and the check of the other shards' last segments, whose late bounds would otherwise keep a shard red.
The manifest now keeps all ends instead of 64, so garbage collection never takes a late segment for an obsolete one.

**Test.** `takeover_ignores_segments_that_replaced_a_seal` failed before the fix. It replaces two expected failures on real processes.
The audit's scripts must now also remove the cache, because [that proves the loss](loss-17-restore-order.md) and the log is not sealed.

**Cost.** A PUT instead of a GET in each failover, and about 10 bytes per epoch in the manifest. A `dd3df4c` node drops the member when it claims the shard.
