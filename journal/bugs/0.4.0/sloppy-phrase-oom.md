# A phrase with a slop and a repeated word exhausted a node's memory

- **Found by:** the stress tester.
- **Symptom:** 1,000 repetitions of a frequent word killed a node.
- **Cause:** each position of the phrase has a list of occurrences for a batch of rows, and only its time was charged.
- **Fix:** [the meter of allocations](search-script-memory-oom.md) stops it.
- **Test:** `tests/known_issues/test_read_memory.py`.
