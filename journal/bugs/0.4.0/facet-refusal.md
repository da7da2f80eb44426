# An ordinary facet gets 429 on an idle node (open)

- **Found by:** the tester of the fixes to searches. [The meter of allocations](search-script-memory-oom.md) has caused it.
- **Symptom:** on a node with 750 of 1,024 MiB in use, `terms` with `percentiles` is refused. The build before the meter answers it.
- **Cause:** the meter requires twice a read's allocations to be free below 90% of the memory.
- **Failed attempt:** the meter now omits what the searches' budget has granted (`full_heap_refuses_no_granted_bytes`). The script still fails: "allocated 34 MB, and only 64 MB more are free". Either the aggregation allocates more than it reserves, or the gateway's meter refuses it, which has no grants.
- **Test:** `tests/known_issues/test_open_facet_refusal.py`.
