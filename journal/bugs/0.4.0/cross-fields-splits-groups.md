# `cross_fields` misses rows whose words are in fields with the same search analyzer

- **Found by:** the clients tester, by a comparison with OpenSearch 3.5.
- **Symptom:** `multi_match` with `cross_fields` and `operator: and` gets 200 without the row whose words lie in different fields. OpenSearch finds it. That breaks QUERY-1, and the row "Words in different fields" of docs/search-box.md. With `or`, the scores differ. Below `must_not`, a delete by query deletes the row. 0.3.0 has both cases.
  1. The usual mapping for autocompletion: `title` has edge n-grams with `search_analyzer: standard`, and `brand` has `analyzer: standard`. `acme shoe` finds nothing. The same holds for `english`. It passes if both fields have `analyzer: standard`, or if both name one custom analyzer.
  2. The query has an `analyzer`, which in OpenSearch puts all fields into one group, and one field is a `keyword`. `red shoe` misses the row with the color `red` and the title `shoe`. It passes with two text fields.

  The reverse also differs: OpenSearch keeps a field without an `analyzer` apart from one with `analyzer: standard`, because their names are `default` and `standard`. Freshdex joins them, and so finds more rows.
- **Cause:** `create_multi_match` in `search/text_query.rs` groups the fields by `TextAnalyzer::eq`.
  1. `Schema::get_search_analyzer` returns `Builtin` for a field that is indexed with `standard` or `english`, and `Pipeline` for the same name as a `search_analyzer`. Those never compare equal. OpenSearch compares the names.
  2. Only `FieldKind::Text` enters a group. "Query analyzer skips numbers" has the other types.
- **Fix:** fields are grouped by the name of their search analyzer. The schema has `standard` for `default` too, so the mapping decides between those two. Under the query's `analyzer`, fields of every type form one group, whose clause for a token is the best of the blended text fields and of a term for each other field. No message has changed.
- **Cost:** a field without an `analyzer` no longer joins one with `analyzer: standard`, so such a query finds fewer rows than in 0.3.0, as in OpenSearch. "Rare differences of text queries" has the scores that still differ.
- **Test:** `test_cross_field_groups.py`.
