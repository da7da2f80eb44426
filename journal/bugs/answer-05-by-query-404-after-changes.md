# A drain of another node ended a change by query with 404

Found by the clients audit, with 400 of 3,000 rows deleted.

**Cause.** A drain did not wait for the node's snapshots. After changes, only 429 and 503 were turned into 500.

**Fix.** A change by query marks its pins, and a drain waits for those within `--drain-timeout`, unless every node is stopping. Waiting
for all pins was rejected: one forgotten scroll would delay every restart by five minutes.

Once a row has changed, every failure is a 500, except the documented 409 of `conflicts=abort` and the 504 of an unknown outcome. An unknown
outcome takes precedence over the errors of concurrent batches. A snapshot that is lost before any change is a 503.

**Tests.** `drain_waits_for_a_change_by_query_of_another_node` and `change_by_query_has_no_client_error_status_after_it_has_changed_rows`.

**Cost.** A drain lasts as long as the changes that read from the node. The mark needs cluster version 3. A script or a value that fails after
earlier rows have changed is a 500, where OpenSearch answers 400.

A fault after an idempotent change [is now a 504](new-fault-ends-change-with-500.md).
