# `ignore_malformed` refuses a document with an object in the field

- **Found by:** the clients tester, by a comparison with OpenSearch 3.5.
- **Symptom:** a number, `date` or `ip` field with `ignore_malformed: true` refuses the whole document with 400 if its value is an object or an array with one, such as `{"$date": 3}` from MongoDB. OpenSearch stores the row and leaves the field unindexed. Connectors skip an item with 400, so the index lacks the row, although the option exists to prevent that. docs/analysis.md offers the option without this limit, and docs/compatibility.md does not list the difference. A malformed string passes. 0.3.0 has the bug.
- **Cause:** `extract_json_values` failed for an object at a leaf before any field's options were applied. A dynamic template with a leaf type, which an earlier tester had reported, failed there too.
- **Fix:** from semantics version 5, the object is ignored if every field that it feeds has the option. So a `keyword` multi-field or `copy_to` target without it still refuses the document, as in OpenSearch. Earlier operations replay to their refusal. The first attempt missed that a rebuild checks stored values with the conversions of version 4, so it refused a row with such an object; that check now has the step's semantics.
- **Test:** `test_malformed_objects.py`. Three of its tests failed before, and the rebuild failed after the first attempt; the others are the multi-field and the replay of a script that 0.3.0 has refused. 600 random documents, patches and scripts, with flushes and merges, had OpenSearch's statuses, sources and matches.
- **Cost:** none. The index setting still [does not cover text, keywords and booleans](malformed-setting-omits-field-types.md).
