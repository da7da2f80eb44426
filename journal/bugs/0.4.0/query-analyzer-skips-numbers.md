# A query's `analyzer` is ignored for numbers, booleans and addresses

- **Found by:** the clients tester, by a comparison with OpenSearch 3.5.
- **Symptom:** `multi_match` of `shoe 42` on a `text` and an `integer`, with `analyzer: standard`, `cross_fields`, `operator: and` and `lenient`, gets 200 without a hit. OpenSearch applies the analyzer to every field, matches the token `42` with the size, and finds the row. The same holds without `fields`, where `lenient` is the default. With `best_fields` and `or`, the rows that have only the size are missing. A `match` of `40 42`, `#42` or `$9.5` on a number, of `TRUE` on a `boolean` and of `10.0.0.1 x` on an `ip` differs in the same way. Below `must_not`, a delete by query deletes both rows of the test, and OpenSearch keeps the matching one. That breaks QUERY-1 and LIMIT-2, because the option is ignored, and no page lists the difference. Without `analyzer`, both systems agree. 0.3.0 has the bug.
- **Cause:** `match_field` in `search/text_query.rs` analyzes the text only for a text field or a keyword. For any other type it parses the whole text as one value, and `lenient` hides the failure. `create_multi_match` also groups only text fields for `cross_fields`, while OpenSearch puts all fields into the one group of the query's analyzer.
- **Fix:** the `analyzer` of a query applies to each mapped field, and to `_id` and `_index`. Each token is one value. A token that the type cannot hold counts as 256 bytes of query text and not as a clause, so that a search of all fields of a wide mapping stays within the limit of clauses. A synonym of several words needs all of them in a field without positions; on a keyword it was a 400, or with `lenient` no match.
- **Cost:** as in OpenSearch, `analyzer: standard` now splits a date and drops the sign of a number, and a quoted date then gets 400 without `lenient`.
- **Test:** `test_query_analyzer.py`.
