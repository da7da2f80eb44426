# A script lost its patch of a child

**Found by** the writes tester. A script that set a title and one child's stock answered `updated`, lost the stock and reverted earlier child patches, if both members fed one `copy_to`.

**Cause.** The patch read the stored array, without its child patches, as an input of the target, and kept the values of all the array's fields. Each patched column got the old list before the new one.

**Fix.** From semantics version 5 on, a member that is only read as an input feeds only the changed fields. Below it, a gateway removes the keyed-loop instruction from a script whose array shares a field with another member, so every release runs it on the whole array.

**Rejected.** Refusing these scripts below version 5: the general path gives the right result there.

**Test.** `nested::child_patch_is_kept_beside_a_member_with_the_same_copy_target` in the shard's tests. `nested::combined_model` compares child patches with the evaluator and with a shard without keyed loops, beside `copy_to`, multi-fields, sort fields, dotted keys, rebuilds and maintenance.

**Cost.** Until cluster version 5, such scripts rewrite the whole array.
