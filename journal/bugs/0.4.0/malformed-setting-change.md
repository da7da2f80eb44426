# Text fields, keywords and booleans ignore a change of `index.mapping.ignore_malformed`

- **Found by:** the tester of the fixes to scripts, dates and rebuilds.
- **Symptom:** an index is created with the setting, which is then turned off by `PUT _settings` on the closed index or by a rebuild. The change gets 200 and `GET _settings` shows `false`. But `"many"` in a `boolean` and an object in a `keyword` still get 201, and are silently not indexed. OpenSearch 3.5 answers 400. That includes the fields that the same rebuild adds or replaces. **a2cbd38a has caused it:** 0.3.0 and the build before that commit answer 400. In the other direction, all those fields keep refusing after the setting was turned on, as they did before that commit, although they are mapped at cluster version 5 and docs/analysis.md says that the setting covers them. The controls: an unchanged setting applies, and a `long` either follows the rebuild or makes `PUT _settings` fail with 400.
- **Cause:** `Field::with_inherited_options` copies the existing field's `ignores_malformed` into the parsed one, so neither `replace_search_options` nor `FieldSources::is_equivalent` sees a difference. `extend_ignore_malformed` gives a pending field the live setting, and not that of the rebuild.
- **Fix:** the extension is undone, so the setting again [covers none of those fields](malformed-setting-omits-field-types.md). That includes the other direction: they refuse a malformed value, whatever the setting is.
- **Test:** `test_malformed_setting_change.py`. The acceptance of a malformed boolean is an expected failure in `test_open_clients.py`.
