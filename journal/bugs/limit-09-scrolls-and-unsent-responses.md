# Open scrolls, their pages and other unsent responses were outside the budgets

**Found by** the limits audit. 78 open scrolls with large `terms` clauses took a node above 3 GiB. So did unread pages that
another node had forwarded, or that `filter_path` had copied. The docs admitted the same for write responses and export pages.

**Cause.** Only the number of scrolls was limited. Dispatch reserved only the responses of gets and searches, and a page lost its
reservation when it was copied.

**Fix.** A scroll, also that of a change by query, holds a quota for its query and its queued hits. Dispatch now reserves every response:

| Response | When the budget is used up |
|---|---|
| One that the client can request again, such as an export page or a numbered scroll page | 429 instead |
| That of a write | It overdraws a pool of its own, and later document writes get 429 before they are parsed |
| A page for a scroll's first id, which always means the next page | It overdraws the pool, and later requests get 429 before the scroll moves. If simultaneous ones reach twice the budget, their scrolls end with 404 |

Each node of a read could also send the whole source limit. Now the nodes together get twice the limit, which is what the gateway has
reserved, and those above their share are asked again in turn.

**Rejected.** Treating every scroll page as a read would lose rows: after a 429, the repetition with the first id gets the next page.

**Tests.** `nodes_of_a_read_share_its_source_limit`,
`open_scrolls_hold_a_budget_until_they_are_closed`, `unread_scroll_pages_cause_a_429_that_skips_no_page` and
`unread_write_responses_cause_a_429_before_the_next_write`; each fails on dd3df4c.

**Cost.** A client that leaves 384 MiB of write responses unread stops the writes of that node until the idle timeout. Each write takes one more lock.
Sources above 1 MiB that are mostly on one of three or more nodes can take another round trip.
