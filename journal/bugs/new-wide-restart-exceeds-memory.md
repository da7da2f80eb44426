# A restart's memory grew with the square of an index's shard count

**Found by** the takeovers audit. With `--memory-mib=512`, the restart of a node with one index of 1,000 nearly empty shards peaked at 529-569 MiB, against 248 MiB for ten indexes of 100.
It was an unreleased regression of [the fix for partial repairs](new-repair-tears-batch.md).

**Cause.** Each takeover cloned `LogRequirements`, which had gained a map and the cached positions of every shard.

**Fix.** The clones share both fields through an `Arc`. Each still copies the log bounds, at one timestamp per shard.

**Test.** `cloned_requirements_share_their_per_shard_fields` only guards the sharing: it does not compile without the fix, and measures no memory.
The audit's script is too slow for CI. In one run on a debug build, its three restarts now peak at 292, 270 and 280 MiB.

**Cost.** None.
