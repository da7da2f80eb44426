# A node that had missed an index's deletion in a short pause answered a write with 504

**Found by** CI, once, in `node_that_was_paused_during_a_re_creation_answers_correctly_or_with_503`.

**Cause.** A node refuses the writes that it held in a pause of over 1 s, but a coordinator is replaced after 0.5 s. This one returned in between, and sent a write to the
deleted index. The cluster state then arrived before the owner's refusal, and every batch in flight ended as unknown. On the node's own shards no refusal comes at all.

**Fix.** After a pause of over 350 ms, a gateway sends no batch until a view has confirmed its catalog. The undecided batches of a deleted index wait 1 s for a refusal.
A lower threshold for refusing held writes was rejected on paper: short stalls of a busy machine would fail requests.

**Tests.** `write_to_a_deleted_index_is_refused_by_a_coordinator_that_was_replaced_in_a_short_pause` (simulation) failed on 8 of 8 seeds.
`write_to_a_deleted_index_is_refused_although_the_cluster_state_overtakes_the_refusal` covers the wait.

**Cost.** One round trip to the coordinator after such a pause, or a GET on a single node. A write in flight at a deletion gets its 504 up to 1 s later.
A write that a partitioned gateway has sent still gets 504 if no refusal reaches it, because it cannot know the outcome.
