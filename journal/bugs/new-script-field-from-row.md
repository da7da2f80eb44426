# A script could not add a field within an array, or one computed from its row

**Found by** the apply audit: `ctx._source.offers[0].seller = 'bob'` got 400 under `dynamic: true`. The shop audit showed the same for `ctx._source.count = ctx._source.tags.size()`.

**Cause.** The gateway reads the row only if a run on sample values sets an unmapped field. Samples are no arrays, and a statement that failed on them was skipped.

**Fix.** A sample object also acts as an array, and a failed instruction yields an unknown value. An unknown key, a `null` in a new field, a failed prediction, or a change of `dynamic` makes the gateway read the row. The prediction no longer decides any type.

**Rejected.** Reading the row for every script that uses an object would slow down `stats.clicks++` permanently.

**Second fix.** One run on samples missed a name that a stored number or a branch decides, an object that a branch chooses or overwrites, and a write within a condition. `_update` repeated the item, but a bulk cannot commit twice and answered 400.
The compiler now marks a script with a key that is not made of literals and `params`, with a choice between values that may be objects, or with a write that is no statement. Its row is read, unless it names only mapped leaves. The prediction also runs up to the end of each branch.

**Test.** `script_adds_a_field_that_depends_on_its_row` failed before each fix.

**Cost.** Under a dynamic mapping, a read before each marked script or one with more than 8 blocks, one more prediction per branch, and after a change of `dynamic` a read before each one that uses objects or `remove`. Not measured.
