# One bulk into `search_as_you_type` or n-grams exhausted the memory at every replay

**Found by** the stress tester, with 21 MB and 2 MB of text on a node of 2 GiB.

**Cause.** The gateway did not weigh `search_as_you_type` in an index without analysis settings, and its limit per request admitted 2 GB of postings on any node.

**Fix.** Postings count towards the [output limit](script-append-bulk-crash-loop.md), with 64 bytes per new term and 4 per token. From cluster version 5, they are
[forecast](overloaded-shard-tears-bulk.md), and a bulk above a node's capacity gets 413. Before that version, the gateway's 400 covers `search_as_you_type` too.

**Wrong guess.** That the count is about the heap. With the growth of the term table and the flush, the peak was 2.2-2.6 times the limit, so the limit also follows the free memory.

**Tests.** `postings_are_limited`. `bulk_that_expands_beyond_its_limit_is_refused` expects the 413.

**Cost.** On 2 GiB, one bulk holds about 4 MB of `search_as_you_type` text, or 0.5 MB for n-grams of 1-20 characters.
