# Truncating an open cache file ended the node with SIGBUS

**Found by** reading, and reproduced by the operator audit: after the table files were truncated, the next search ended the node.

**Cause.** Reading a mapped page beyond the end of its file raises SIGBUS.

**Fix.** Queries read [copies](loss-16-altered-cache.md) of the files that fit into memory. For the other mappings of the cache, a SIGBUS handler maps zeros instead.
A handler was first rejected, because it turns a safe crash into altered bytes. So it first invalidates every open replica of the process, which reads, exports, batches, loads, flushes and merges check at their end.
Invalidating only the file's replica was rejected on paper: a merge reads row records through another mapping than the one that it verifies, and neither knows its replica. A truncated marker of a quarantine becomes zeros and invalidates nothing.

**Tests.** `node_repairs_truncated_files_beyond_memory_and_keeps_running` failed before the fix. `only_a_fault_in_a_registered_mapping_is_handled` covers the handler. A real read error of a disk raises the same signal, and was not tried.

**Cost.** All replicas of the node are opened again, and their pinned snapshots are lost. A truncated marker records no crash until the next start.
A file that changes between its verification and the end of its open could still [end the node](new-truncation-during-open-aborts.md).
