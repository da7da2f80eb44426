# A stopping node dropped a running change by query

Found by the clients audit. The connection closed after 63 s, the official client repeated the request, and 1,600 prices were cut twice.

**Cause.** The node waited 60 s for its requests and exited. Nothing ended those that have no time limit.

**Fix.** The drain [waits for the change](answer-05-by-query-404-after-changes.md). One that still runs 30 s into the last step ends after
its batches in flight, with 500 and the count of changed rows, or with 503 if there are none. Waits for health, tasks and replicas then
get 503, and flushes, merges and settings changes 504.

Rejected: 503 and 504 after changes, which the official clients repeat; and the 200 of a cancelled task, which looks like success.

**Test.** `stopping_node_answers_its_change_by_query_and_its_waits`.

**Cost.** Such requests have 30 s in the last step instead of 60 s.
