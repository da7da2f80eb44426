# A completion ignores the position of a leading stop word

- **Found by:** the clients tester.
- **Symptom:** `b` suggested "The Beatles" despite `preserve_position_increments`.
- **Cause:** a key started at its first token.
- **Fix:** analysis version 2 marks the positions before it. An existing field keeps its keys until a rebuild, as with the [Danish stemmer](danish-stemmer-drops-digit.md).
- **Test:** `list_completion_gap_requests` in `tests/compatibility/combination_cases.py`; `test_completion_drops_leading_gap_until_a_rebuild` in `tests/known_issues/test_old_indexes.py`.
- **Cost:** None.
