# Acknowledged completions exhausted the memory at every start

**Found by** the stress tester: 24 documents of 46 KB, each with 60 MB of keywords, killed a node of 2 GiB.

**Cause.** Keywords stay on the heap, and no write was refused as the heap neared the node's memory.

**Fix.** A node reports pressure from its measured heap, without the copies of files: from 70% of its memory the windows shrink, and from 80% gateways refuse all
requests but deletes. That state is the highest pressure below 1, so no message has changed. The coordinator, which ignores a slow standby, honors it from a standby too. From 70% on, the node also purges freed memory and shrinks the index cache, so that
only memory in use refuses writes. Within one batch, the [output limit](script-append-bulk-crash-loop.md) counts the keywords.

**Rejected.** Full pressure would refuse the deletes that free the memory. Taking `--memory-mib` literally would stop nodes that use a tiny value only to read from the disk, so it counts as at least 512.

**Tests.** `full_heap_refuses_all_writes_but_deletes`, `full_heap_of_a_standby_refuses_writes` and `keywords_of_completions_are_limited`. The reproduction stores 22 documents and gets 429 for 38, without a kill.

**Cost.** A node that ran with a heap above 70% of its memory now writes more slowly and caches fewer indexes. Above 80% it needs more memory. One thread reads the heap's size ten times a second.
