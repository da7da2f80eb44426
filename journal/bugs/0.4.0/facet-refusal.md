# An ordinary facet got 429 on an idle node

- **Found by:** the tester of the fixes to searches. [The meter of allocations](search-script-memory-oom.md) had caused it.
- **Symptom:** on a node with 750 of 1,024 MiB in use, `terms` with `percentiles` was refused at 67 MB.
- **Cause:** the meter also counted what the searches' budget had granted.
- **Fix:** it counts only the rest.
- **Test:** `full_heap_refuses_no_granted_bytes` in `freshdex-flow/src/heap.rs`. The tester's script takes minutes, and depends on the heap that a load leaves.
