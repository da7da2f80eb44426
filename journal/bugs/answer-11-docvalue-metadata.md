# `docvalue_fields` ignored `_id`

The queries audit found it: with `stored_fields: _none_`, a hit had no id at all.

**Cause.** Patterns were matched only against mapped fields.

**Fix.** `_id`, `_index` and `_seq_no` are returned. The metadata fields that OpenSearch refuses, such as `_version`, are a 400.

**Test.** `list_fetch_searches` in `tests/compatibility/query_cases.py` compares with OpenSearch 3.5, and differed before the fix.

**Cost.** None.
