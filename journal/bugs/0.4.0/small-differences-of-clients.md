# Small differences that the clients tester saw

- **Found by:** the clients tester, by comparisons with OpenSearch 3.5. Each was repeated there or read from its source.
- **Fixed:** the tests failed before.

  | Symptom | Cause | Fix | Test |
  |---|---|---|---|
  | A delete by query with `must_not` of `exists` on `_*` or `_field_names` deleted every row. A search of `_ignored` found nothing | The names counted as fields that a dynamic mapping lacks. OpenSearch expands a pattern to its metadata fields, and then fails or finds every row | Those names get 400. So does a change by query with a pattern that matches a metadata field | `test_ambiguous_requests.py` |
  | An action line with two `_id` or `_index` keys used the last | No check | 400 for the bulk | The same |
  | `\A` in a case-insensitive `wildcard` matched `a` | The escape was removed first | An escaped letter keeps its case | `query_string_cases.py` |
  | A local time in the repeated hour of Europe/London gave an earlier bucket edge | OpenSearch parses it as UTC, and keeps that offset if the zone has it | The same rule | The same |
  | `bucket_sort` with `insert_zeros` sorted the first bucket of a `derivative` as 0 | An absent result counted as a gap | It sorts last | The same |
  | `-1.5` in a `date` was -1 ms, and -2 ms in OpenSearch | The fraction was truncated | Queries and, from semantics version 5, rows round down. The repair of years also indexes such rows again, for which it reads each row with a time up to 1970 once. `epoch_second` is unchanged: OpenSearch adds its fraction to the negative seconds | `test_date_spellings.py`, `year_repair.rs` |

- **In their own entries:** [rows that changed after a task's 404](rows-change-after-task-is-missing.md), and [Wagtail's scrolls during `ATOMIC_REBUILD`](scroll-refuses-alias-of-two-indexes.md). The fixes of [dates with single digits](lenient-date-spellings-refused.md) and of [`index.mapping.ignore_malformed`](malformed-setting-omits-field-types.md) were undone.

- **Not bugs:** OpenSearch's answer is the faulty one. It omits `normalized_value` under a descending order, although the change per unit is defined. Its `numeric_detection` takes `5f` and `NaN` for numbers because Java parses them. It matches nothing for `wi-fi` once a `length` filter has broken the token graph. With a `filter`, its `nested` sort does not restrict the documents to the `path`; that was not reproduced with a field of the root or an included child.
