# Threads that share a scroll get the same pages (open)

- **Found by:** the tester of the fixes to scrolls, exports and deleted data.
- **Symptom:** eight threads read one scroll of 2,000 rows with its first id, until each gets an empty page. No request fails or is abandoned. They receive 6,280 to 6,980 rows in each of ten scrolls, all with status 200. 0.3.0 returns exactly 2,000 in each. That breaks "the id of the first response always returns the next page" in docs/scrolls-and-tasks.md, and SCROLL-2, by which the first id repeats no page. OpenSearch was not compared.
- **Cause:** `ScrollContext::move_once` takes every request that began before a page was returned for the repetition of an abandoned one, although the earlier request may have delivered that page. **75a7797f has caused it:** the build before it returns 2,000 rows too. Only journal/scrolls.md names the new rule.
- **Test:** `test_concurrent_threads_get_each_row_once` in `test_open_shared_scroll.py`. One thread passes.
