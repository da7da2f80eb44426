# Leads about searches

Each was compared with OpenSearch 3.5. The fixed ones have cases in `tests/compatibility/combination_cases.py`, unless they link to an entry.

| Lead | Result |
|---|---|
| `[1-\w]`, `[\--1]` and `[.-\a]` in a regular expression | Fixed. As in Lucene, an escape starts no range, and any escaped character can end one |
| `percentile_ranks` with `keyed: false` drops a repeated value | Fixed |
| `inner_hits` in a function's filter or a `rescore_query` | Fixed. They have no effect |
| A suggester named `text` is dropped; `regex` overrides `prefix` | Fixed |
| A date sort with `unmapped_type: long` | [Fixed](sorts-over-several-indexes-get-400.md) |
| `skip_duplicates`, U+0000, and days in America/St_Johns | [Fixed](small-wrong-answers.md) |
| A `term` on a boolean scores 1 | [Fixed](boolean-term-scores-one.md) outside of `nested` |
| Hourly buckets in Australia/Lord_Howe, Pacific/Chatham and America/St_Johns | Listed as a difference. OpenSearch puts rows of two local hours into one bucket |
| `min_doc_count: 0` in empty histogram buckets, or outside of a field's `nested` | Listed. Only buckets without rows differ |
| `bucket_sort` by the key of an `ip` | Listed. OpenSearch sorts the texts, so 10.0.0.1 precedes 2.0.0.1 |
| `collapse` on a field that one of several indexes lacks | Unchanged. It is a 400 that names the field |
| `{"index": []}` in `_msearch` | Fixed. It searches all indexes (`test_multi_search_headers.py`) |
