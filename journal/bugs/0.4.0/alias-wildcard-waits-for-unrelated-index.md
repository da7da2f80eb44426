# Removing an index's aliases by a wildcard fails while an unrelated index is red

Found by the tester of the second fixes. A damaged index must fail only the requests that need it (STORE-5, STORE-6). **0.3.0 does not have it**: it is a regression of 53637c3c.

**Symptom.** The index `damaged` has lost its manifest, and shares no alias with `shop`. `DELETE /shop/_alias/*` gets 504 after 20 s. The alias is removed nevertheless.

**Cause.** `list_addressed_indexes` matches the alias pattern of an action against the aliases of all indexes, not only against those that the action's indexes have or had. So `*` sets a barrier on every index with an alias.

**Fix.** Only an added alias sets a barrier on its other indexes. A removal takes no writes from an index that it does not name.

**Test.** `test_removal_of_all_aliases_does_not_wait_for_an_unrelated_index`. It failed before the fix.
