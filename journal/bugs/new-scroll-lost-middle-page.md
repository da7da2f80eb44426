# A client that keeps the first scroll id misses a lost page (open)

**Found by** the scrolls audit: the response with page 6 was lost with its connection, and the client ended with 90 of 100 rows and no error, as on `dd3df4c`.

**Cause.** The first id always advances.

**Partial fix.** If the connection fails or times out before the node has written the whole page, the client cannot have read it. The node then closes the
scroll, and later requests get 404. That covers pages that exceed the socket's send buffer. A client that reaches the empty page before the node notices
the failure still gets no error. No message changes, and no client without a fault is affected.
`test_scroll_fails_after_a_page_for_its_first_id_could_not_be_sent` failed before.

**No fix is possible for a page that was written.** `dd3df4c` promises that the first id "always returns the next page", and documents this loss. Compare two clients that keep it:

| Client | Page 6 | Then | Needs |
|---|---|---|---|
| A | A proxy reads the response and drops it | The first id, on a new connection | Page 6, or an error |
| B | Reads it, and the proxy replaces its connection | The first id, on a new connection | Page 7, and at last an empty page |

The node sees the same bytes and connections from both, up to the `DELETE`, so it keeps the promise to B. An error at each reconnect would fail every loop of `curl`
commands, and any scroll whose proxy limits the requests of a connection. The scroll helpers of `opensearch-py`, which pgsync uses, and of
`opensearch-js` send the id of the last response, and are not affected. The other documented connectors are sinks.

**A regression that this showed.** The [404 after a reconnect](answer-18-scroll-retry-skips-last-page.md) broke that promise if B reconnected before
its last request. A client that has used the first id for two pages is known to keep it, so it now gets its empty page. The cost is that A's loss
of the last page is silent again, as on `dd3df4c`. The test is `client_that_keeps_the_first_id_gets_every_page_across_a_reconnect`.

**Test.** `test_reconnect_reports_a_lost_middle_page`.
