# Truncating an open cache file ended the node with SIGBUS

**Found by** reading, and reproduced by the operator tester: after the table files were truncated, the next search ended the node.

**Cause.** Reading a mapped page beyond the end of its file raises SIGBUS.

**Fix, in part.** Queries now read [copies](loss-16-altered-cache.md) of the files that fit into memory, and the scrubber notices that the disk's version is short.

**What remains.** Files without a copy are still mapped: those that do not fit, row records outside packs, and a shard's `.apply` marker. Truncating one can end the node, which loses nothing, and a restart repairs the cache.
A signal handler that maps zeros instead was not built: it would turn a safe crash into altered bytes for the readers of indexes.

**Tests.** `search_is_unaffected_by_an_altered_or_truncated_file_that_fits_into_memory`, and `known_issue_truncated_file_beyond_memory_ends_the_node` for the remainder.
