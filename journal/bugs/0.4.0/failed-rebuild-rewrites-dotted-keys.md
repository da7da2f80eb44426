# A rebuild changed the spelling of dotted keys

**Found by** the writes tester. After a failed rebuild, a row had `{"size": {"width": 3}}` in place of `"size.width": 3`, and a later patch of that key left both values.

**Cause.** A pending field made its parent a mapped object, so the pass, patches, scripts and new documents all nested its dotted keys.

**Fix.** From semantics version 5 on, only live fields make a key a path. A literal key still feeds the pending fields and must fit them. The new step `RepairRowsV5` never nests a key, so a completed rebuild keeps `_source` too, and the key moves with the row's next change.

**Test.** `rebuild::effects::dotted_keys_of_pending_objects_keep_their_spelling_and_feed_the_pending_fields`. `nested::combined_model` compares a shard with one that has no cancelled rebuilds.

**Cost.** During a rebuild, a patch with such a key rewrites its whole row. So does the next patch of a row that keeps one.
