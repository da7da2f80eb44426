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

- **Open:** each has an expected failure in `test_open_clients.py`. None had an attempt at a fix.

  | Symptom | Cause | What a fix needs |
  |---|---|---|
  | Rows change after a task's 404 and a later count | The 404 rests on the absence of the task's node, while the shards still commit its prepared batches. A resumed node can also send one before it learns of its removal | A fence: shards refuse the prepares of a removed gateway, and the 404 waits for their earlier batches. The task's id names no index, so that wait would cover all shards, also red ones. It is a change of the protocol |
  | Wagtail's searches without a slice get 400 or 404 during `ATOMIC_REBUILD` | They scroll. The alias briefly has both indexes, and a scroll needs one. Deleting the old index then ends its scrolls | Scrolls over several indexes. OpenSearch answers with duplicates or too few rows in that interval |
  | `-1.5` in a `date` is -1 ms, and -2 ms in OpenSearch | The fraction is truncated | Documents and queries share the conversion, so stored rows would need a repair pass, or else a query for their own value would miss them |
  | `date_optional_time` refuses `2024-2-9`, and `date` refuses `2024-02` | Only the strict forms are parsed | A semantics version in the date parser, because the results of scripts pass through it |
  | `index.mapping.ignore_malformed` does not cover text, keywords and booleans | Those fields do not store the option | The option in their stored schema. The setting itself can change on an open index, so apply must not read it |

- **Not bugs:** OpenSearch's answer is the faulty one. It omits `normalized_value` under a descending order, although the change per unit is defined. Its `numeric_detection` takes `5f` and `NaN` for numbers because Java parses them. It matches nothing for `wi-fi` once a `length` filter has broken the token graph. With a `filter`, its `nested` sort does not restrict the documents to the `path`; that was not reproduced with a field of the root or an included child.
