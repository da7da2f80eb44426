# One closed index failed a whole `_mget`

**Found by** the connectors tester.

**Symptom.** The response was a 400 without the rows of the open index. `_delete_by_query?ignore_unavailable=true` failed on a closed index too.

**Cause.** Both handled only the errors of the lookup, and the check for a closed index follows it.

**Fix.** After the definition is confirmed, a closed index fails only its entries, and counts as unavailable in a change by query.

**Test.** `list_closed_index_requests` in `index_set_cases.py`.

**Cost.** None.
