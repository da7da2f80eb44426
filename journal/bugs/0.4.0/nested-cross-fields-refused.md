# `cross_fields` with an `analyzer` over a child's text and keyword is now refused (open)

- **Found by:** the tester of the last fixes, by a comparison with OpenSearch 3.5.
- **Symptom:** within `nested`, a `multi_match` of type `cross_fields` with an `analyzer` searches one text and one keyword. It gets 400, "[type: cross_fields] is not supported in [nested]". 0.3.0 and the build before a8c411e1 answer it: with `or` as OpenSearch does, and with `and` without the children whose words lie in different fields. The text field alone still gets 200. **a8c411e1 has caused it.** docs/nested.md lists `cross_fields` as unsupported there, so no promise is broken, but the changelog lacks the new refusal.
- **Cause:** the two fields now form one group, for which `create_position_clause` builds `Query::CrossFields` even for one text field. A group of one field with a pipeline analyzer avoided that clause, which `nested` refuses.
- **Test:** `test_open_nested_cross_fields_refused.py`.
