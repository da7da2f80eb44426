# A repeated first scroll request skips the last page

Found by the clients tester: of 15 rows in pages of 10, a client that lost the second response got 10 rows and an empty page. **Partly fixed.**

**Cause.** The first id always advances, for clients that never replace it.

**Fix.** If the client disconnects while the page is being read, as at its timeout, the read is abandoned and the repetition gets that page.

**What remains** is a response that is lost after it was produced. The server then sees the same two requests from a client that repeats
and from one that keeps the first id. The first needs the page or an error, and the second needs an empty page.

| Attempt | Why it fails |
|---|---|
| Repeat the page, or fail, if the earlier connection has closed | A loop of `curl` commands closes every connection, and would never end or always fail |
| Hold a row back, so that the second page is never the last | Clients that stop at a short page lose that row, and two lost responses skip it again |
| Wait for TCP to acknowledge the response | A proxy or the client's kernel acknowledges what the program never reads |

**Tests.** `page_whose_client_has_timed_out_is_returned_to_the_repetition`, and for the remainder
`known_issue_first_scroll_id_skips_a_last_page_that_was_lost_in_transit`.
