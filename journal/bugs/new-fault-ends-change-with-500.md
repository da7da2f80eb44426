# A fault ended a change by query or an export with 500 (open during an upgrade or a partition)

**Found by** comparing the fixes of [ANSWER-4](answer-04-by-query-unanswered-on-drain.md) and [ANSWER-5](answer-05-by-query-404-after-changes.md) with the promise that no fault causes a 500 or a client error.

**Cause.** After a change, 429 and 503 are false, and the official clients repeat a 504, which had cut prices twice. That left 500.
An export page had 500 for a corrupt cache file, and 400 for an absent node.

**Fix.** All of these are now 504. If a repetition could change further values (a script, `max_docs` or `knn`), the node first gives every member a hash of the request.
Such a request asks the members before it starts, and for 45 s a copy gets the same 504 without any effect. Other changes run again, which completes them.

Rejected on paper: 408, which OpenSearch's source returns after a timeout (otherwise it returns the highest status of the failures), because it promises here that nothing was applied;
200 with `failures`, which looks like success; and for an export 503, which `freshdex export` repeats for five minutes.

**Tests.** `update_by_query_that_loses_its_snapshot_gets_504_and_is_not_repeated`, `altered_source_reaches_no_answer_export_or_update_by_query` and
`export_page_times_out_while_its_node_is_absent_and_is_served_after_its_return` failed before. `update_by_query_of_a_stopping_node_gets_504_and_is_not_repeated` covers a drain.

**Cost.** One call to each member per such request, which waits up to 1 s for a frozen one. A deliberate repetition waits 45 s, or runs as a task.
A retry after a broken connection, or after a restart of every node, is not recognized.

**Open.** If a member cannot be told within 10 s, or an upgrade is incomplete, a retry could apply the change twice, so the status stays 500. An unknown outcome stays a 504 there.
`known_issue_interrupted_change_by_query_gets_500_until_the_upgrade_is_complete` shows it.
