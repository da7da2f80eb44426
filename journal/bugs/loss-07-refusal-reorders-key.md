# A bulk refused an item and applied a later one of the same key

**Found by** the clients audit. Once a batch had returned 16 MiB of sources, its further updates with `_source` got 429, but a later delete
of the same row was applied. The client's retry revived the row.

**Cause.** That limit was checked only for operations with a script or a returned source.

**Fix.** From semantics version 3 on, a batch refuses every later operation of a key that it has refused for any reason. Other keys
continue, because a batch also holds other clients' requests. The amplification limit had a milder form: a version conflict between two
patches that were evaluated together got 429 although the second patch was applied. It now gets its 409.

**Tests.** `semantics::batch_refuses_every_later_operation_of_a_refused_key` and `semantics::conflict_between_two_applied_patches_is_not_refused`.

**Cost.** More items of such a bulk get 429.
