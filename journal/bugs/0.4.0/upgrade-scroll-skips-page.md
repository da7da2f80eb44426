# During an upgrade, a scan ends early again after a short pause

- **Found by:** the tester of the fixes to deletes, scrolls and confirmations.
- **Symptom:** four nodes, of which the coordinator runs 0.3.0. A new node holds a scroll of two pages. The request for the second page is forwarded, and waits for an owner that is paused for 0.7 s. The client closes its connection after 0.4 s and repeats the request at once. It gets 200 with an empty page, and so misses 20 of 50 rows without an error. It sends the id of the last response, so every client is affected. That breaks SCROLL-2, and "ends the scroll, or through an old node skips a page" in docs/cluster-changes.md, because a new forwarding node skips it too.

  | Forwarding node | Scrolls that ended early | Before 74f6583f |
  |---|---|---|
  | New, and GETs without latency | 8 of 10; the others got 404 | Not run |
  | New, and paused for 0.55 s too | 8 of 10 | 0 of 10 |
  | 0.3.0 | 10 of 10 | 0 of 10 |
  | New and paused, at cluster version 5 | 0 of 10 | Not run |

  With the store's default latency and no pause of the new forwarding node, all 14 repetitions got 404. A cluster of only 0.3.0 ends 10 of 10 early.
- **Cause:** **74f6583f has caused it**, compared with the preceding build. It removed the rule about overlapping requests also for `Call::ReadNextPage`, which no report follows. Its replacement, `CloseScrolls` from `DeliveryGuard::drop`, races the repetition. A repetition that has passed `use_context` keeps its `Arc`, waits for the lock, and moves the closed scroll. A check of the registry after the lock would narrow that race. An old or paused forwarding node needs the former rule, or a 404, for a request that overlaps an unreported one.
- **Fix:** if no report follows a page with hits, a request with the first id that began before that page was returned gets 404, and so do all later ones with that id.
- **Rejected:** the former rule, which returns the same page. It gives [duplicates to threads that share the id](shared-scroll.md), and the scroll's node cannot tell them from a repetition.
- **Tests:** `test_upgrade_scroll_skips_page.py`; `request_that_overlaps_an_unreported_one_skips_no_page`.
- **Cost:** below cluster version 5, concurrent requests with one first id get 404 if the earlier one is forwarded. 0.3.0 gave them different pages.
- **Remains:** below cluster version 5, an abandoned request that ends before its repetition begins skips a page, if its forwarding node is old or closes the scroll too late. No message tells that from a request for the next page. `test_open_abandoned_scroll_request.py` shows it.
  So does a forwarding node that fails during its write.
- **Why that cannot be fixed:** a node of 0.3.0 sends the same calls, at the same times, for a client that has lost the page and for one that has read it and keeps the first id. The first needs the same page, and the second the next one. As the scroll's node, 0.3.0 moves at each call, so a forwarding node that is killed or paused cannot stop it.
  Only a 404 for every second request with the first id is safe in both cases. It would fail each client that keeps that id, without any fault, which 0.3.0 serves. Two upgraded nodes could exchange reports before version 5, but a new message needs the cluster version, and every pair with an old node would remain.
