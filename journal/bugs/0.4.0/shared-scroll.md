# Threads that share a scroll got the same pages

- **Found by:** the tester of the fixes to scrolls, exports and deleted data.
- **Symptom:** eight threads read one scroll of 2,000 rows with its first id, until each gets an empty page. No request fails or is abandoned. They receive 6,280 to 6,980 rows in each of ten scrolls, all with status 200. 0.3.0 returns exactly 2,000 in each. That breaks "the id of the first response always returns the next page" in docs/scrolls-and-tasks.md, and SCROLL-2, by which the first id repeats no page. OpenSearch was not compared.
- **Cause:** `ScrollContext::move_once` takes every request that began before a page was returned for the repetition of an abandoned one, although the earlier request may have delivered that page. **75a7797f has caused it:** the build before it returns 2,000 rows too. Only journal/scrolls.md names the new rule.
- **The missing rule:** the scroll's node cannot tell a repetition from a concurrent request. Only the node with the client's connection knows whether a page was delivered.
- **Fix:** that node reports the end of each request with the first id (`state/page_deliveries.rs`). The next such request waits for the report, and gets the same page unless it was delivered. Without a report in 5 s, it gets 404. Below cluster version 5, a forwarding node closes the scroll instead if it abandons a call. The rule about overlaps is gone.
- **Model:** four requests whose calls, replies and reports are delayed, repeated or lost: no page is repeated or skipped in 2,101 states. Taking a missing report for an abandonment repeats a page, and for a delivery skips one. It was written after the code.
- **Tests:** `test_shared_scroll.py`, `forwarded_page_is_returned_again_unless_its_delivery_is_reported` and `forwarding_node_reports_a_delivery_or_closes_the_scroll_during_an_upgrade`. The simulation has no REST layer, so there is no seeded defect.
- **Cost:** one more call per page of the first id, which only the next such request waits for. If the forwarding node fails before its report, a client that keeps the first id gets 404.
- **Remains:** a forwarding node of 0.3.0 reports nothing. A response that is lost after the report is [not preventable](unpreventable-events.md).
