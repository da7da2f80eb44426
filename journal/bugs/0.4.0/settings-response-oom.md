# The response of `GET /_settings` counted toward no budget

- **Found by:** the stress tester.
- **Symptom:** 150 indexes that share 1.8 MB of synonyms killed a node of 1 GiB.
- **Cause:** it was written without a quota, on a thread that serves connections.
- **Fix:** it is built like the response to a search, as are `GET /{index}` and `_mapping`.
- **Test:** `tests/known_issues/test_read_memory.py`.
