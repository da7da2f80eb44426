# A first scroll request that was repeated during a pause skipped a page

Found by the requests audit: after a pause of 2.5 s, a client that had timed out and repeated its request on another node got 10 of 15 rows.

**Cause.** The resumed node served the abandoned request, because a disconnect was ignored for 250 ms after a request was read. The
repetition, which now waits for an absent node, got the next page.

**Fix.** A read with the first id runs only while its connection is open. An abandoned attempt may also have been forwarded already, so a
request with the first id that has waited for an absent node returns the page that the id names, or 404.

**Tests.** `request_whose_connection_ended_before_it_was_read_does_not_advance_the_scroll` and
`first_scroll_id_skips_no_page_after_an_absence_of_its_node`.

**Cost.** A client that closes only its sending side looks disconnected, and gets 503 for the first id. A client that never replaces the
first id loses its scroll if it sends a request during an absence.

**Second fix.** A first id that was being forwarded when the pause began got 404, because the call may have run. From cluster version 3 on,
the call has a random id by which the scroll recognizes duplicates, and it is repeated for 5 s. With pauses of 2.5 and 3.5 s, 3 of 3 requests
got 404 before, and all got their page afterward. The tests are `first_scroll_id_is_forwarded_again_to_a_node_that_recognizes_duplicates` and
`duplicate_of_a_forwarded_request_does_not_move_the_scroll`.

**Third fix.** The pages audit repeated a forwarded request at the paused node itself, which then ran the abandoned call too: 10 of 15 rows.
A forwarded call cannot be cancelled. From cluster version 3 on, the forwarding node therefore sends it only after the holder has answered a first call, and
only if the client is still connected. That costs one round trip. A pause that begins within it is a lost response (ANSWER-18). The test is
`first_scroll_id_is_forwarded_only_after_its_node_has_answered`.
