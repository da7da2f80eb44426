# A patch stored a row that the mapping refuses

**Found by** the writes tester. A dotted patch merged `lat` and `lon` into the GeoJSON points of an array, and the row left all geo queries. Another patch took a row beyond the limit of children.

**Cause.** Only the patch was validated, and the completion of a point did not descend into arrays.

**Fix.** From semantics version 5 on, the evaluator validates the patched row: it fails for a newly invalid point, and for more children than both the limit and the old row. A shard rewrites the whole row whenever its count columns and the patch's objects may exceed the limit together.

**Test.** `evaluator::validation` in the shard's tests, for small and large rows.

**Cost.** With several nested objects, a bulk's patches of children in one large row are evaluated one by one, and a patch near the limit rewrites its row.
