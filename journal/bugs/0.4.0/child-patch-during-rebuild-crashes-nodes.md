# A child patch aborted every node

**Found by** the writes tester. An object became `nested` while a rebuild was adding a field below it. The next patch of one child aborted all replicas, also in each replay.

**Cause.** The projection took the member's first input for the count of its children, but the pending field preceded that. The fold made the same assumption.

**Fix.** Both look the count up by name, and the script runs on the whole array if another input precedes it. This has no gate, so a store that 0.3.0 has left in the crash loop replays the batch and opens. If the pending field was an attribute, 0.3.0 could write the patch into an unrelated column instead; a replay now gives the acknowledged row with the same versions. Below cluster version 5, a gateway removes the keyed-loop instruction from such a script, which protects nodes of 0.3.0.

**Rejected.** Enabling the fast path for this case: it would change later folds, and thereby replayed `_seq_no` values.

**Test.** `rebuild::effects::child_patch_applies_to_an_object_that_became_nested_after_its_pending_field`, with semantics versions 4 and 5.

**Cost.** None.
