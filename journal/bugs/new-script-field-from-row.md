# A script could not add a field within an array, or one computed from its row (open)

**Found by** the apply tester: `ctx._source.offers[0].seller = 'bob'` got 400 under `dynamic: true`. The shop tester showed the same for `ctx._source.count = ctx._source.tags.size()`.

**Cause.** The gateway reads the row only if a run on sample values sets an unmapped field. Samples are no arrays, and a statement that failed on them was skipped.

**Fix.** A sample object also acts as an array, and a failed instruction yields an unknown value. An unknown key, a `null` in a new field, a failed prediction, or a change of `dynamic` makes the gateway read the row. The prediction no longer decides any type.

**Rejected.** Reading the row for every script that uses an object would slow down `stats.clicks++` permanently. So a name that is computed from a stored number, or a name or an object that a branch chooses, can still be missed. `_update` then repeats the item after reading its row. A bulk cannot commit twice, and answers 400, as docs/scripts.md says (`known_issue_script_in_a_bulk_cannot_add_a_field_whose_name_a_branch_decides`).

**Test.** `script_adds_a_field_that_depends_on_its_row` failed before the fix.

**Cost.** Under a dynamic mapping, a read before each script whose keys come from its row, and after a change of `dynamic` before each one that uses objects or `remove`. Not measured.
