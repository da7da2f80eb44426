# A point in time refuses the documented sort key `_shard_doc`

- **Found by:** the connectors tester.
- **Symptom:** 400, or with `unmapped_type`, pages that skipped all ties.
- **Cause:** the parser did not know the name.
- **Fix:** it sorts by `_id`, as documented.
- **Test:** `test_point_in_time_sorts_by_shard_doc` in `tests/known_issues/test_client_requests.py`.
- **Cost:** None.
