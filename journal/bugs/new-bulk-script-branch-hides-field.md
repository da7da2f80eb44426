# A script in a bulk got 400 for a new field that the prediction missed

The scripts audit found it: 18 of 39 scripts were refused in `_bulk`, although `_update` applied them.

**Cause.** The prediction runs all branches on one sample. A branch, `remove` or `clear` could drop the new key from it, and a sample lacks the members that are only stored.
One prediction per branch (4dce815) was not enough, because each included the earlier branches.

**Fix.** Those predictions are removed. A script that names more than mapped leaves reads its row if it has an `if`, calls `remove` or `clear`, or can reach a stored-only object.

**Test.** Five cases of `script_adds_a_field_that_depends_on_its_row`.

**Cost.** Under a dynamic mapping, a read and a dry run before each such update. For that path, the audit measured 1.0 s instead of 0.2 s for a bulk on 16 KB rows.
