# An index that does not fit in memory takes down a node's other indexes at every start

**Found by** the engine audit and the limits audit. The quarantine noticed only two crashes within the same batch, and not those in an open, a flush, a merge, or a
replay that ends in a different batch each time.

**Cause.** The kernel's kill runs no handler and looks like an operator's, so nothing recorded which index took the memory.

**Fix.** The allocator counts the bytes of each index's opens, batches, flushes and merges. A thread samples the heap, every 5 ms when
little is free and every second otherwise, and attributes its growth to those counts. While less than 1/16 of the memory is free and indexes caused at least half
of the recent growth, the one with the largest share is marked in a mapped cache file. Two processes that end with the mark quarantine the index on that node.

| Rejected on paper | Why |
|---|---|
| Count the crashes during a flush or an open | A busy index is often flushing, so ordinary kills would quarantine it |
| Blame whichever job runs when memory is low | A search that exhausts the memory would quarantine a healthy index |
| Blame the largest index | A small one can be the one whose flush grows without bound |

With a 50 MB bulk of distinct words, nodes of 512 MiB (too small for the apply) and of 820 MiB were each killed twice, and then served their other index and deleted this one.
So did each of three nodes of 600 MiB. A watchdog did the kills: a real cgroup limit was not tried.

**Tests.** `index_that_exhausts_the_memory_is_quarantined_until_there_is_more` on real processes, and
`other_kills_and_clean_stops_quarantine_nothing`.

**Cost.** One thread, and a thread-local addition per call of mimalloc, which was not timed. Two ordinary kills do quarantine an index if each comes within 5 s
after that index has grown the heap into the last 1/16 of the memory. Memory that holds downloaded WAL segments was attributed only [later](new-unchanged-rows-exhaust-memory.md).
