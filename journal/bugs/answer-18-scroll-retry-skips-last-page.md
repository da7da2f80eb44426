# A repeated first scroll request skips the last page

Found by the clients tester: of 15 rows in pages of 10, a client that lost the second response got 10 rows and an empty page. **Partly fixed.**

**Cause.** The first id always advances, for clients that never replace it.

**Fix.** If the client disconnects while the page is being read, as at its timeout, the read is abandoned and the repetition gets that page.

**Second fix.** A client with persistent connections replaces the one on which it has lost a response. If the first id returned the second page on a reused
connection and then comes on a new one, a 404 replaces the empty page. This needs cluster version 3. The cost is that a client that keeps the
first id gets that 404 after all its rows, if the scroll has exactly two pages and it reconnects before its last request. Up to there it has sent
exactly what an official client sends that repeats its request, so only one of them can be served, and an error is better than missing rows.

**What remains** is a loss without that sign: the lost response was the first of its connection, or the repetition uses an open one, as behind a
pooling proxy. No fix is possible. The server then sees exactly the same bytes and connections from a client that repeats and from one that keeps
the first id. The first needs the page or an error, and the second needs an empty page. OpenSearch answers both with the empty page.

| Attempt | Why it fails |
|---|---|
| Repeat the page, or fail, if the earlier connection has closed | A loop of `curl` commands closes every connection, and would never end or always fail |
| Hold a row back, so that the second page is never the last | Clients that stop at a short page lose that row, and two lost responses skip it again |
| Wait for TCP to acknowledge the response | A proxy or the client's kernel acknowledges what the program never reads |

**Tests.** `page_whose_client_has_timed_out_is_returned_to_the_repetition`,
`first_scroll_id_does_not_skip_the_last_page_after_a_reconnect`, and for the remainder
`known_issue_first_scroll_id_skips_a_last_page_that_was_lost_in_transit`.
