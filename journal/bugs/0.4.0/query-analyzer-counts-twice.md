# Under a query's `analyzer`, a number counts twice toward the limit of clauses (open)

- **Found by:** the tester of the last fixes, by a comparison with OpenSearch 3.5.
- **Symptom:** an index has 100 `long` fields. A `simple_query_string` of six numbers with an `analyzer` searches all of them, and gets 400, "request exceeds the limit of 1024 clauses and tokens", although it has 600 clauses. It passes without the `analyzer`. 0.3.0 and the build before a8c411e1 answer it, and OpenSearch answered the same with 8 numbers over 100 fields of mixed types. That breaks QUERY-1 below the documented limit. **a8c411e1 has caused it.**
- **Cause:** `create_multi_match` counts one clause for each field. `create_value_clause` then counts each token that the type can hold, including the first. For a text or a keyword, `create_analyzed_query` omits the first token for that reason.
- **Test:** `test_open_query_analyzer_counts_twice.py`.
