# `helpers.scan` returned 200 of 600 rows after a pause

- **Found by:** the clients tester, with opensearch-py, `timeout=1` and `retry_on_timeout`. 0.3.0 has it too.
- **Symptom:** a node was paused for 3.2 s as the scan requested its second page. The scan ended after the first, without an error.
- **Wrong guess:** that the scroll's own node was paused, and its absence unnoticed. A record of the requests showed another node.
- **Cause:** a forwarded request waited for a shard of the paused node, and cannot be cancelled. Each repetition waited behind it, and then moved the scroll.
- **Fix:** a request that began before a page was returned cannot follow that page, so it gets the same one.
- **Test:** `request_that_began_before_a_page_was_returned_gets_that_page`. The tester's script failed at its first pause in 7 of 7 runs, and now passes all 16.
- **Side effect:** [threads that share the first id get duplicates](shared-scroll.md). The fix stays, because the old bug omitted rows.
- **Remaining:** if the abandoned request ends before its repetition arrives, the node sees a lost response (`known_issue_first_scroll_id_skips_all_pages_after_two_lost_responses`). The forwarding node could report the abandonment, which takes a new peer message.
