# A template silently drops `norms: false`

- **Found by:** the upgrade tester.
- **Symptom:** an index from a template ranked by the length of its texts.
- **Cause:** a rule from before cluster version 4 did not test the version.
- **Fix:** it applies only below that version. An index that was created without the parameter needs a rebuild.
- **Test:** `test_template_keeps_disabled_norms` in `tests/known_issues/test_search_answers.py`.
- **Cost:** None.
