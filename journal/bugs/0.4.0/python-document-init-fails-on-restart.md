# opensearch-py's `Document.init()` fails at the second start

- **Found by:** the connectors tester.
- **Symptom:** 400 for `GET /_cluster/state/metadata/{index}`, by which the client asks whether the index is closed.
- **Cause:** there was no such route.
- **Fix:** it returns each index's `state` and `aliases`, within the key's patterns.
- **Test:** `test_python_client_saves_index_with_analyzer_twice` in `tests/known_issues/test_client_requests.py`; `key_reaches_and_lists_only_the_names_of_its_patterns`.
- **Cost:** None.
