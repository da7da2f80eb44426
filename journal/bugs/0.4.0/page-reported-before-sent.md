# A page counts as delivered before its forwarding node has sent it

- **Found by:** the tester of the fixes to deletes, scrolls and confirmations.
- **Symptom:** at cluster version 5, a scroll has two pages of 12 MB. The node that forwards the second one is killed while it writes the body. The client sees a truncated response, and repeats the request on the scroll's node. It gets 200 with an empty page, and misses half of the rows (3 of 3 runs). It sends the id of the last response, so every client is affected. docs/guarantees.md excuses only a response that is lost "after the node has sent it", and says that crashes cause none of those events. If the client closes the connection instead, the repetition gets 404. That control has a race without any fault: on a store without GET latency, an immediate repetition on the scroll's node got the empty page in 1 of 115 scrolls, and in 2 of 115 in the preceding build. 0.3.0 skips the page after the kill too.
- **Cause:** `continue_scroll` sets `is_delivered` and drops its `DeliveryGuard` when the handler returns, before `send_response` begins. A failed write is repaired by `close_scroll`, which a killed node never sends, and which a repetition can overtake. No fix has caused it, but 74f6583f has missed it. The guard could travel with the `Response`, and report once the body is written. The repetition would then get the page again, or 404.
- **Failed attempt:** reporting once the whole response was written fixed this, but the next request with the first id then waited for that write. `unread_scroll_pages_cause_a_429_that_skips_no_page` got 404 after 5 s, without any fault, so the report precedes the write again. A fix needs two reports, for the start and the end of the write.
- **Fix:** a page counts as delivered once all of it is written to the socket. A report of the write's start would not be enough, because a killed node and a slow client then look alike. So during a write that takes over 50 ms, the node repeats three steps: it takes a new request id from the scroll's node, asks the kernel whether the connection is open, and reports both.
  A request with a lower id began before that check, so it is no repetition, and gets the next page. Every later request needs such a report again, or the final one, for each page that was passed in this way. It gets 404 if one was not delivered, or after 5 s without a report.
- **Model:** three requests, each through its own node, with closed connections, killed nodes, and delayed or lost reports. No page is skipped or repeated in 24,985 states. A page is skipped if the report precedes the write, if any report of the write counts, if a passed page is forgotten, or if the check precedes the id. The model was written after the code.
- **Tests:** `test_page_reported_before_sent.py`, whose two kills skipped the page before the fix, and `page_that_is_being_written_is_passed_only_after_a_later_report_of_its_connection`. The simulation has no REST layer, so there is no seeded defect.
- **Cost:** a concurrent request with the first id waits for the previous page's write, or for about 50 ms. A blocked write causes 40 calls a second. A concurrent request gets 404 if the slow client has pipelined a request or closed its sending side.
- **A second case:** `test_repetition_skips_no_page_after_the_upgrade` failed once during the failed attempt. By the code, a resumed node can have the page before its runtime has noticed the closed connection, and its first write still succeeds.
  The node asks the kernel whether the input has ended. That test passed 8 of 8 concurrent runs afterward, which does not prove the cause.
- **With TLS,** the client's closing alert hid the end from that check, as a reader of the code found. The check now passes the socket's input to the TLS session. `closing_alert_of_tls_ends_the_input` shows it.
- **A page that counted as undelivered was still sent,** as another reader found. A client that had closed only its sending side got it twice. It now gets 503: `page_that_counts_as_undelivered_is_not_sent`.
- **Remains:** below cluster version 5, a forwarding node [sends no report](upgrade-scroll-skips-page.md).
