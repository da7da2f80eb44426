# A lost object of a pool lost acknowledged writes silently

**Found by** the logs tester and the suspects tester: `lost-seal-of-drained-pool`, `pool-repair-discards-writes`, `pool-restored-oldest-first`, `pool-late-segments-deleted`, `pool-end-loss-ignores-caches`,
`pool-end-loss-tears-bulk` and `pool-newest-object-blames-collected-one`. With 16 indexes the cluster ended green without acknowledged rows. With 15 it did not.

**Cause.** A pool has none of the proofs of a shard's own log: no recorded end, no repair marker, and no offset in the caches.

**Fix, for new writes.** Nodes write no pools. A quiet shard keeps its rare flushes, until its log has 128 segments. `may_have_pool` no longer follows the node's own setting, which would have treated a log that 0.3.0 has pooled as lost.

**Rejected.** Giving pools the proofs of shard logs needs offsets in caches and streams, and a repair across indexes.

**Open.** Pools that 0.3.0 has stored are still read by its rules. `tests/known_issues` has the cases.

**Test.** `many_indexes::quiet_shards_of_many_indexes_write_no_pool_and_flush_rarely`, which fails with the former setting.

**Cost.** Up to two PUTs per write to a quiet shard, instead of 40 a second per node.
