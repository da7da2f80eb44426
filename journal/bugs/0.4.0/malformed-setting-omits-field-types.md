# `index.mapping.ignore_malformed` does not cover text, keywords and booleans (open)

- **Found by:** the [clients tester](small-differences-of-clients.md).
- **Symptom:** despite the setting, an object in such a field, or `"many"` in a `boolean`, gets 400. OpenSearch 3.5 stores the document without indexing that value.
- **Cause:** those fields do not store the option. Apply must not read the setting, because it can change.
- **Failed attempt:** a2cbd38a stored the option in each such field that was mapped from cluster version 5 on. An earlier field could not get it without changing a replay, so comparisons of mappings had to overlook the option. That also hid [a change of the setting](malformed-setting-change.md): after it was turned off, the fields kept dropping malformed values silently. That is worse than a 400, so it was undone.
- **What a fix needs:** a schema version for the option, so that a change of the setting can apply to existing fields from a logged position on. It is a change of the stored schema.
- **Test:** two expected failures in `test_open_clients.py`.
