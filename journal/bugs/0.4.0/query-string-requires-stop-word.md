# A query string with an `analyzer` requires `&` and stop words if it searches a keyword

- **Found by:** the clients tester, by a comparison with OpenSearch 3.5.
- **Symptom:** `simple_query_string` of `salt & pepper` on a `text` and a `keyword`, with `analyzer: standard` and `default_operator: and`, gets 200 without a hit. OpenSearch omits the word that has no token in any field, and finds the row. So it does for `the shoe` under `analyzer: english`, for `the AND shoe` and `red - shoe` in `query_string`, and without `fields`. Below `must_not`, a delete by query deletes both rows of the test, and OpenSearch keeps the matching one. That breaks QUERY-1 and QUERY-8. With only the text field, or without `analyzer`, both systems agree. 0.3.0 has the bug, and dd6ce8b2 has not changed it.
- **Cause:** `ClauseBuilder::match_text` in `query_string/mod.rs` omits a clause only if `list_text_fields` finds nothing but text fields: "Only then can analysis remove a clause". A query's `analyzer` also applies to a keyword, and in OpenSearch to every type. `match_optional_prefix` uses the same test, and `has_empty_clause` in `create_multi_match` the same assumption.
- **Fix:** with an `analyzer`, a clause is omitted exactly if that finds no token. A comparison of 1,200 random query strings with prefixes showed two more differences of that option, which are fixed too: `query_string` analyzes no prefix of a keyword, and a keyword's `normalizer` applies after the `analyzer`. `_id` and `_index` beside text fields counted as unmapped and were not searched; now they are.
- **Test:** `test_query_string_analyzer.py`.
