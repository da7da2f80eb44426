# A new `copy_to` target indexed its document's 9.99 as 9

**Found by** the pages audit, as an unreleased regression, with `{"list_price": 10, "sale_price": 9.99}` and a template that copies both to an unmapped field.

**Cause.** Only the first copied value was visited, and it mapped a `long`.

**Fix.** Each value of a new field is checked against its new targets. The document gets 400, as in OpenSearch 3.5.

**Test.** `new_copy_target_truncates_no_fraction_of_its_document` failed before the fix.

**Cost.** None.
