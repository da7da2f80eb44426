# A repeated first scroll request skips the last page

Found by the clients audit: of 15 rows in pages of 10, a client that lost the second response got 10 rows and an empty page. **Partly fixed.**

**Cause.** The first id always advances, for clients that never replace it.

**Fix.** If the client disconnects while the page is being read, as at its timeout, the read is abandoned and the repetition gets that page.

**Second fix.** A client with persistent connections replaces the one on which it has lost a response. If the first id returned the second page on a reused
connection and then comes on a new one, a 404 replaces the empty page. This needs cluster version 3. The cost is that a client that keeps the
first id gets that 404 after all its rows, if the scroll has exactly two pages and it reconnects before its last request. Up to there it has sent
exactly what an official client sends that repeats its request, so only one of them can be served, and an error is better than missing rows.

**Third fix.** A page that [could not be sent](new-scroll-lost-middle-page.md) ends its scroll.

**What remains** is a loss without those signs: the lost response was the first of its connection, or the repetition uses an open one, as with several
hosts or behind a pooling proxy. It also covers a longer scroll if the response of every later page is lost: the paging audit's `scan` returned 20 of 60 rows
after two lost responses, as on `dd3df4c`. No fix is possible:

| Client | Sends | Needs for the last page request |
|---|---|---|
| A replaces its id, and loses a response after the node has written it | The first id until a page is empty, and perhaps a `DELETE` of the first or the last id | The lost page again, or an error |
| B keeps the first id, and loses nothing | The same | The empty page, and no error afterward |

The node sees the same bytes and connections from both, so it gives both the same answers, and none suits both. B has no fault, and `dd3df4c` and
OpenSearch serve it. A `User-Agent` does not separate them, because B can be a loop around the same library.

| Attempt | Why it fails |
|---|---|
| Repeat the page, or fail, if the earlier connection has closed | A loop of `curl` commands closes every connection, and would never end or always fail |
| Hold a row back, so that the second page is never the last | Clients that stop at a short page lose that row, and two lost responses skip it again |
| Answer 409 to a `DELETE` with the id of the empty page, which `scan` of `opensearch-py` sends | It was merged and undone. The paging audit showed that B gets it without any fault if it clears with the last id. It also missed two lost responses, and covering those would have failed such a client at every length |
| Report a failed shard in the empty page | The helpers stop at an empty page before they read `_shards` |
| Wait for TCP to acknowledge the response | A proxy or the client's kernel acknowledges what the program never reads |

**Tests.** `page_whose_client_has_timed_out_is_returned_to_the_repetition`,
`first_scroll_id_does_not_skip_the_last_page_after_a_reconnect`, `client_that_keeps_the_first_id_can_clear_the_scroll_with_the_last_id`,
which failed with the 409, and for the remainder `known_issue_first_scroll_id_skips_all_pages_after_two_lost_responses` and
`known_issue_first_scroll_id_skips_a_last_page_that_was_lost_in_transit`.
