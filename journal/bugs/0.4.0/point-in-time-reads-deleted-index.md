# A scroll or point in time outlived its index

**Found by** the connectors tester.

**Symptom.** Both returned rows after `_close` and after a deletion, and each request renewed them.

**Cause.** They used their pinned definition, and never consulted the catalog.

**Fix.** A node marks the pins of an index when it adopts a state in which the index is closed or absent (`rpc/index_watch.rs`). The change is acknowledged only after every member has adopted it. A marked context gets 404, and is released within a second. Splits, exports and running changes by query are unaffected.

**Rejected.** Looking up the index for each page. That misses a close that was reverted, and keeps the snapshots of an idle context.

**Test.** `scroll_and_point_in_time_survive_a_split_and_end_with_their_index` in `cluster_processes/index_sets.rs`.

**Cost.** None per read. A node that has been removed from the cluster learns of the change when it returns.
