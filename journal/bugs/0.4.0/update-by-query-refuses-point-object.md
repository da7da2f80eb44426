# `_update_by_query` cannot replace a `geo_point` or `completion` object

- **Found by:** the writes tester.
- **Symptom:** 400 unless the mapping was dynamic.
- **Cause:** a script that names only leaves was assumed to yield a patch, so the rest of the source was not read. Replacing an object needs the whole row.
- **Fix:** a script that names such a field reads the whole source.
- **Test:** `test_update_by_query_replaces_point_and_completion_objects` in `tests/known_issues/test_client_requests.py`.
- **Cost:** That read.
