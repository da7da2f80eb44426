# A bulk got 400 after its items for another index had committed

Found by the clients audit and the history audit, with a malformed update of an index that a template had yet to create.

**Cause.** The sources of a missing index were not parsed. The second parse found the error, and returned it for the whole request.

**Fix.** The syntax of an update is checked also without its index. Nothing is committed before the second parse
(see [the alias swap](loss-08-bulk-torn-by-alias-swap.md)). A parse that follows a commit can fail only items: an invalid value can hide
a syntax error until the mapping changes, and a swap can raise the count of indexes.

The same mistake elsewhere: deleting several indexes, and changing their settings, could get 503 or 400 after changing some. The deletion
is now one change of the catalog. The operator audit showed the other with the limit on replicas, which is now checked for all
indexes first. A settings change that still fails later gets 504, or 500 if repeating it cannot help.

**Tests.** `malformed_update_of_a_missing_index_fails_the_bulk_before_any_effect`, `update_that_is_found_malformed_after_a_commit_fails_alone`,
`settings_that_exceed_the_replica_limit_together_change_no_index` and `change_of_several_indexes_is_not_refused_after_it_has_changed_one`.

**Cost.** A malformed update of a missing index gets 400 instead of 404.
