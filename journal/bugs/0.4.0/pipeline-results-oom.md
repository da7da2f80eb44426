# The results of `percentiles_bucket` and `max_bucket` exhausted a node's memory

- **Found by:** the stress tester.
- **Symptom:** 12 pipelines with 1,000 percents over 30,001 buckets killed a node.
- **Cause:** each result was charged with a constant.
- **Fix:** [the meter of allocations](search-script-memory-oom.md) stops it.
- **Test:** `tests/known_issues/test_read_memory.py`.
