# Ordinary calls of three supported frameworks get 400

- **Found by:** the clients tester.
- **Symptom:** LlamaIndex's `FilterOperator.ALL`, django-haystack's comparison of a `DecimalField` or search for `<5m`, and Searchkit's facet search for `H&` got 400. OpenSearch 3.5 answers each.
- **Cause (read from the code):** `terms_set` is not implemented, ranges on `text` are refused, and the patterns of `terms.include` lack the operator `&`.
- **Open.**
- **Test:** `test_llama_index_filters_by_all_values`, `test_haystack_compares_text_field` and `test_searchkit_searches_facet_for_ampersand` in `tests/known_issues/test_open_clients.py`. They send the frameworks' requests.
