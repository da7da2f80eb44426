# `query_string` reads `>5 north` and `The*` differently

- **Found by:** a fixer, by a comparison with OpenSearch.
- **Symptom:** `>5 north` was two words, and `snowball` lowercased a prefix or a fuzzy word.
- **Cause:** adjacent words skipped the test for a comparison, and OpenSearch's `snowball` is the only one of the 24 predefined analyzers with a `lowercase` filter that does not normalize.
- **Fix:** both follow OpenSearch. The bound is all of the words, `5 north`.
- **Tried:** the first fix also read a comparison under `fields` with one entry, so `> shoe` matched every row. The tester of the fix found that. As in OpenSearch, it needs `default_field`, a named field, or the default `*`. A shard of 0.3.0 then refused the comparison of a `text`, so below cluster version 5 the gateway sends it as a regular expression (`test_mixed_release_searches.py`, which failed before).
- **Test:** `ComparisonTest` and `QueryStringTest` in `tests/known_issues/test_sorts_and_query_strings.py`; `list_term_requests` in `tests/compatibility/combination_cases.py`.
- **Cost:** None.
