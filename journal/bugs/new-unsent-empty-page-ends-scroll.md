# An empty page that could not be sent ended its scroll

**Found by** the paging audit, as a regression of [closing a scroll after an unsent page](new-scroll-lost-middle-page.md). With a reset just after the request for the empty page,
97 of 1,000 scans got 404 after all their rows.

**Cause.** The node closed the scroll for any unsent page of the first id, although the loss of an empty one skips nothing.

**Fix.** It closes it only for a page with hits. It reads that from the end of the page, so no message changes.

**Test.** `empty_page_that_cannot_be_sent_leaves_its_scroll_open` failed before.
