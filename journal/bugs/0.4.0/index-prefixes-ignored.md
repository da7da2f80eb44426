# A phrase prefix misses rows despite `index_prefixes`

- **Found by:** the clients tester.
- **Symptom:** 50 of 80 rows matched. OpenSearch reads its prefix field, and applies no `max_expansions`.
- **Cause:** the parameter was dropped as a hint.
- **Fix:** a prefix whose length it covers expands to all its terms.
- **Test:** `list_indexed_prefix_requests` in `tests/compatibility/combination_cases.py`.
- **Cost:** Such a prefix reads the postings of all its terms.
