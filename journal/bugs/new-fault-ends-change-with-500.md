# A fault ended a change by query or an export with 500 (open for changes that are not idempotent)

**Found by** comparing the fixes of [ANSWER-4](answer-04-by-query-unanswered-on-drain.md) and [ANSWER-5](answer-05-by-query-404-after-changes.md) with the promise that no fault causes a 500 or a client error.

**Cause.** After a change, 429 and 503 are false, and the official clients repeat a 504, which had cut prices twice. That left 500.
An export page had 500 for a corrupt cache file, and 400 for an absent node.

**Fix.** Export pages and idempotent changes get 504. Other changes get 500, now also if a batch's outcome is unknown: with that 504, a partition made opensearch-py cut 75 of 600 prices twice.

**Failed attempt.** Every change got 504. The node first gave each member a hash of the request, and for 45 s a copy got the same 504 without any effect. It was undone, because the write path audit broke it in three ways.

| Trigger | Result |
|---|---|
| The client's retry waited for 60 s in a paused node | 120 of 600 prices were cut twice |
| The fault lasted, so the retries got 503 | The client reported "not applied" after 135 changed rows |
| `min_score`, `fuzziness` and phrase prefixes counted as idempotent | A repeated deletion removed 70-100 rows that had never matched |

**Why it stays open.** Of the statuses that the promise allows, 408, 429 and 503 say that nothing was applied, and clients repeat a 504 or a broken connection. A repetition has no id, so a node cannot tell a late one
from a second, intended change. 200 with `failures` would look like success.

**Tests.** `interrupted_change_by_query_gets_504_only_if_its_repetition_is_harmless`, `altered_source_reaches_no_answer_export_or_update_by_query`, `export_page_times_out_while_its_node_is_absent_and_is_served_after_its_return`,
and two `update_by_query_..._gets_no_retried_status`. `known_issue_interrupted_change_by_query_gets_500_unless_it_is_idempotent` shows the remainder.
