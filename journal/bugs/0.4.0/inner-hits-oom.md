# `inner_hits` exhausted a node's memory

- **Found by:** the stress tester.
- **Symptom:** `collapse` with `inner_hits` over 40 KB rows, and nested `inner_hits` with long sort values, killed a node.
- **Cause:** the size of the groups was checked only after all were fetched, and sort values were not charged.
- **Fix:** each fetch has the request's source limit, and the sum is checked after each. [The meter of allocations](search-script-memory-oom.md) covers the sort values.
- **Test:** `tests/known_issues/test_read_memory.py`.
