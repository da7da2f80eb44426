# A fold removed a keyword from the source after `ignore_above` was raised

**Found by** the engine audit. A patch put a keyword above `ignore_above` into a large row's delta. After the limit was raised, the next
fold or row move removed the member from `_source`.

**Cause.** A group omits a member that its mirror field reproduces. The fold decided that with the current schema, but the column had been
written with the earlier one, and had no value.

**Fix.** A member is omitted only if the column holds its value, or gets it in the same change. Maintenance steps had no semantics
version, so `FoldDeltasV3` and `MoveRowsV3` are new variants, which owners log at cluster version 3. The old variants replay as before.

**Tests.** `semantics::fold_keeps_a_keyword_that_was_ignored_when_it_was_written`. The model test in `schema_growth` now folds and raises
`ignore_above`, and fails without the fix too.

**Cost.** Two step variants. Values that were already dropped need a backup or another write, and a cluster can still drop one until its version is 3.
