# Ordinary calls of three supported frameworks get 400

- **Found by:** the clients tester.
- **Symptom:** LlamaIndex's `FilterOperator.ALL`, django-haystack's comparison of a `DecimalField` or search for `<5m`, and Searchkit's facet search for `H&` got 400.
- **Cause:** `terms_set` was not implemented, ranges on `text` were refused, and the patterns of `terms.include` lacked `&`.
- **Fix:** `terms_set` works with the script `params.num_terms`. A range on `text` compares its tokens. `include` and `exclude` take `&` outside of parentheses, `#`, and a literal `~`. As in OpenSearch, `H&.*` is an intersection, so Searchkit finds no `H&M`. An interval such as `<1-5>` is still a 400.
- **Test:** `FrameworkTest` in `tests/known_issues/test_client_requests.py`; `list_term_requests` in `tests/compatibility/combination_cases.py`.
- **Cost:** None.
