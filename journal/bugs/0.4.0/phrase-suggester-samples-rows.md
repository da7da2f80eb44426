# The phrase suggester's correction depends on the order of writes

- **Found by:** the clients tester.
- **Symptom:** a word that the oldest rows repeat outranked a more frequent one.
- **Cause:** its occurrences were extrapolated from each shard's first 256 rows with it.
- **Fix:** they are counted.
- **Test:** `test_phrase_suggester_counts_all_occurrences` in `tests/known_issues/test_search_answers.py`.
- **Cost:** All postings of a candidate are read if any row repeats it.
