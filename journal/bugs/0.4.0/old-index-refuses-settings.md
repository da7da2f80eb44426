# An index of 0.1.0 with `index_phrases` refuses write blocks, analyzers and rebuilds

- **Found by:** the upgrade tester.
- **Symptom:** 400 for requests that do not name the field.
- **Cause:** they parse the stored mapping again, and a new field refuses the parameter.
- **Fix:** that parse omits it. A request that names it still gets 400.
- **Test:** `test_index_with_index_phrases_accepts_write_block` in `tests/known_issues/test_old_indexes.py`.
- **Cost:** None.
