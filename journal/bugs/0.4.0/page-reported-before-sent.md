# A page counts as delivered before its forwarding node has sent it (open)

- **Found by:** the tester of the fixes to deletes, scrolls and confirmations.
- **Symptom:** at cluster version 5, a scroll has two pages of 12 MB. The node that forwards the second one is killed while it writes the body. The client sees a truncated response, and repeats the request on the scroll's node. It gets 200 with an empty page, and misses half of the rows (3 of 3 runs). It sends the id of the last response, so every client is affected. docs/guarantees.md excuses only a response that is lost "after the node has sent it", and says that crashes cause none of those events. If the client closes the connection instead, the repetition gets 404. That control has a race without any fault: on a store without GET latency, an immediate repetition on the scroll's node got the empty page in 1 of 115 scrolls, and in 2 of 115 in the preceding build. 0.3.0 skips the page after the kill too.
- **Cause:** `continue_scroll` sets `is_delivered` and drops its `DeliveryGuard` when the handler returns, before `send_response` begins. A failed write is repaired by `close_scroll`, which a killed node never sends, and which a repetition can overtake. No fix has caused it, but 74f6583f has missed it. The guard could travel with the `Response`, and report once the body is written. The repetition would then get the page again, or 404.
- **Failed attempt:** reporting once the whole response was written fixed this, but the next request with the first id then waited for that write. `unread_scroll_pages_cause_a_429_that_skips_no_page` got 404 after 5 s, without any fault, so the report precedes the write again. A fix needs two reports, for the start and the end of the write.
- **Test:** `test_open_page_reported_before_sent.py`.
- **A second case:** `test_repetition_skips_no_page_after_the_upgrade` then failed once. By the code, a resumed node can have the page before its runtime has noticed the closed connection, and its first write still succeeds.
  The node now asks the kernel whether the input has ended. That test passed 8 of 8 concurrent runs afterward, which does not prove the cause. A TLS client's closing alert hides the end from that check.
