# `_update_by_query` did not map values that preceded `dynamic: true`

**Found by** the catalog audit. After the change and an update by query, `match color: red` answered 200 without the row.

**Cause.** The update sends the patch `{}`, and only a request's own members were checked for new fields.

**Fix.** On a dynamic mapping it reads whole sources and maps their new fields before the patches. With a script it does so if the schema's history
has a change of `dynamic`. A member that cannot be mapped is skipped, as an old value that does not fit its field is. A plain patch still maps only its
own values, because it would have to read every row; the manual says so.

**Test.** `update_by_query_maps_the_values_that_precede_dynamic_true` failed before the fix.

**Cost.** An update by query without a script on a dynamic mapping reads the sources. Not measured.
