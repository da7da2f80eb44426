# A dynamic template for every field refuses objects

- **Found by:** the clients tester.
- **Symptom:** a document with a new object got 400 under a template with `doc_values`, `store` or `copy_to`.
- **Cause:** the object got the parameters of the template's leaves.
- **Fix:** if a template has neither a type of its own nor a `match_mapping_type`, an object takes only the parameters of an object.
- **Test:** `list_catch_all_template_requests` in `tests/compatibility/combination_cases.py`.
- **Cost:** None.
