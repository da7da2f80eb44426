# The Danish stemmer drops the last digit of model numbers

- **Found by:** the writes tester.
- **Symptom:** `a10` matched `a100`.
- **Cause:** the library's earlier Snowball algorithm undoubles any last character other than a vowel.
- **Fix:** analysis version 2 undoubles only consonants. From cluster version 5, an index gets it with its first Danish field, or with any rebuild, which then replaces all Danish fields. All analyzers of an index have one version, so queries agree with its tokens.
- **Tried:** giving every new index version 2 is simpler, but every definition would then be sent as JSON.
- **Test:** `AnalysisVersionTest` in `tests/known_issues/test_old_indexes.py`, on an index of 0.3.0; the Danish tests in `tests/known_issues/test_search_answers.py`; `list_term_requests` in `tests/compatibility/combination_cases.py`.
- **Cost:** The first rebuild of such an index also replaces Danish fields that it does not name. A nested Danish field keeps version 1 for its whole index.
