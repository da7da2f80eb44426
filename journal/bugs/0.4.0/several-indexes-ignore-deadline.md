# A search of many indexes ignored its timeout

- **Found by:** the stress tester.
- **Symptom:** a search of 480 indexes took 50 s with `timeout: 5s`.
- **Cause:** each 16 indexes started a new deadline.
- **Fix:** all share one.
- **Test:** `test_search_of_many_indexes_ends_at_its_timeout` in `tests/known_issues/test_read_memory.py`.
- **Cost:** a search of thousands of indexes that takes over `--query-timeout` now gets 504.
