# Seven small wrong answers

- **Found by:** the suspects tester.
- **Symptom:** see the table.
- **Cause:** see the table.
- **Fix:** see the table. `subList` is in [script-map-entry-loses-value.md](script-map-entry-loses-value.md).

  | Request | Cause | Fix |
  |---|---|---|
  | Longitude 350 with `ignore_malformed` | It counted as malformed | Semantics version 5 normalizes it. OpenSearch does not do that for WKT, which the first attempt missed |
  | `skip_duplicates` on several shards | A shard kept only each row's best input | It returns every input that other shards' choices can promote: up to `size` per row and per text, until `2 * size - 1` share neither |
  | `missing: 0.04` of a `scaled_float` or `half_float` | It was rounded like a row's value | The aggregation then reads the field as doubles. This needs cluster version 5 |
  | Sort by the `sum` of an `integer` | It was clamped to 32 bits | It is a `long`. A missing sum still shows OpenSearch's number, so an equal sum is a string. Beside a `long` in another index, both show that of a `long`; the first attempt repeated rows there (`SumCursorTest`) |
  | Days in America/St_Johns, 2010 | The cache, the zone index and the deduplication assumed contiguous buckets | None of them does in a zone whose clocks have returned to the previous day |
  | U+0000 in a prefix, pattern or fuzzy word | Only terms had its replacement | The query has it too |

- **Test:** `tests/known_issues/test_search_answers.py`; `list_term_requests` and `list_value_requests` in `tests/compatibility/combination_cases.py`.
- **Cost:** `skip_duplicates` lists about twice as many entries. Calendar buckets in such a time zone do not use the zone indexes.
