# Two repairs in the changelog repaired nothing

- **Found by:** the operator's tools tester.
- **Symptom:** a second rebuild of a damaged sort field, and an update with the stored array of children, both succeeded and left the wrong matches.
- **Cause:** a rebuild skips a field that is unchanged, and `noop` detection compares only the source.
- **Fix:** the changelog names the two steps that the tester found to work: a rebuild into another type and back, and `"detect_noop": false`.
- **Test:** none; only the text has changed.
