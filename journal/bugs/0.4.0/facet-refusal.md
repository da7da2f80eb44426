# An ordinary facet got 429 on an idle node

- **Found by:** the tester of the fixes to searches. [The meter of allocations](search-script-memory-oom.md) had caused it.
- **Symptom:** on a node with 750 of 1,024 MiB in use, `terms` with `percentiles` was refused. The build before the meter answered it.
- **Cause:** the meter required twice a read's allocations to be free below 90% of the memory.
- **Failed attempt:** omitting what the searches' budget had granted. The script still failed: "allocated 34 MB, and only 64 MB more are free".
- **Fix:** [a read's account](gateway-memory.md) needs a margin only for its next step, and for other reads only if there are any.
- **Test:** `tests/known_issues/test_facet_memory.py`.
