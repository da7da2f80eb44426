# Concurrent bulks into `search_as_you_type` exhausted the memory

**Found by** the stress tester: 32 clients with bulks of 0.6 MB killed a node of 2 GiB.

**Cause.** The write window weighed postings only in an index with analysis settings, and its size did not follow the node's memory.

**Fix.** The gateway weighs these fields too, and a full window is at most half of the [output limit](script-append-bulk-crash-loop.md). Requests of an eighth of a window
or more share one window across all indexes. The [heap's pressure](completion-contexts-crash-loop.md) covers the rest.

**Tests.** Those of the two mechanisms; the weight itself has none. The reproduction peaks at 1,568-1,886 MiB, copies of files included. On 1 GiB, 32 clients peaked at 897 MiB
without a refused item, and one client's 388 bulks of 500 titles got no 429.

**Cost.** The gateway analyzes `search_as_you_type` text once more.
