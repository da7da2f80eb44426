# One bulk into `search_as_you_type` or n-grams exhausted the memory at every replay

**Found by** the stress tester, with 21 MB and 2 MB of text on a node of 2 GiB.

**Cause.** The gateway did not weigh `search_as_you_type` in an index without analysis settings, and its limit per request admitted 2 GB of postings on any node.

**Fix.** Postings count towards the [output limit](script-append-bulk-crash-loop.md), with 64 bytes per new term and 4 per token. From cluster version 5, the gateway
no longer refuses such a bulk with 400, because a client that repeats the refused items then completes its load. Before that version, the 400 covers `search_as_you_type` too.

**Wrong guess.** That the count is about the heap. With the growth of the term table and the flush, the peak was 2.2-2.6 times the limit, so the limit also follows the free memory.

**Tests.** `postings_are_limited`. `bulk_that_expands_beyond_its_limit_is_refused` now expects items with 429. The reproduction peaks at 1,120 and 1,291 MiB.

**Cost.** On 2 GiB, one bulk holds about 4 MB of `search_as_you_type` text, or 0.5 MB for n-grams of 1-20 characters.
