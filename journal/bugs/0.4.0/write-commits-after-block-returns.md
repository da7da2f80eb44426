# Writes committed after a change of the definition had returned

**Found by** the writes tester and the histories tester, in three forms: `write-commits-after-block-returns`, `reindex-after-block-misses-writes` and
`update-by-query-after-mapping-misses-rows`. After `blocks.write`, `_reindex` omitted 25-45 of 420 acknowledged rows. After `PUT _mapping`, `_update_by_query` missed one row per client.

**Cause.** The coordinator replied once every member had adopted the change. A batch that an owner had prepared before that committed one PUT later.

**Fix.** Each change is a barrier (`coordinator/deferred_replies.rs`). After the adoption and the fencing of former owners, the coordinator reads its clock, which has
observed every owner's, and replies when the index's read timestamp has reached that reading. It publishes the reading as a prepare timestamp, so idle owners pass it at once.
After 20 s the reply is a 504. A repeated creation with aliases now waits for the other indexes of those aliases too.

Dynamic mapping is exempt: no earlier write has a value for a field that it adds.

**Rejected.** An empty batch on all shards, as in a rebuild, is refused under write pressure and beside a lost table file. A check of the block in apply would make replicas diverge, because the block is not logged.

**Tests.** `definition_changes::change_is_acknowledged_only_after_earlier_writes_are_visible` for a block, a mapping, an alias and a retention, and `change_fails_while_an_earlier_write_stays_undecided`.
Both failed in every seed before the fix. The seeded defects are `change-without-barrier` and `barrier-unknown-to-idle-owners`.

**Cost.** A change waits for the writes in flight, and gets 504 while a shard cannot commit them. The rule holds once the coordinator has been upgraded.
