# `helpers.scan` returned 200 of 600 rows after a pause

- **Found by:** the clients tester, with opensearch-py, `timeout=1` and `retry_on_timeout`. 0.3.0 has it too.
- **Symptom:** a node was paused for 3.2 s as the scan requested its second page. The scan ended after the first, without an error.
- **Wrong guess:** that the scroll's own node was paused, and its absence unnoticed. A record of the requests showed another node.
- **Cause:** a forwarded request waited for a shard of the paused node, and cannot be cancelled. Each repetition waited behind it, and then moved the scroll.
- **First fix:** a request that began before a page was returned got the same page. The tester's script failed at its first pause in 7 of 7 runs, and then passed all 16. But [threads that share the first id got duplicates](shared-scroll.md), and a request that ended between the client's timeout and its repetition still lost its page.
- **Fix and tests:** the forwarding node [reports whether it has delivered the page](shared-scroll.md).
