# An empty alternative and `\s` of a regular expression match other rows

- **Found by:** the clients tester, by a comparison with OpenSearch 3.5.
- **Symptom:** in Lucene a `|` without a left operand stands for itself, and one without a right operand is an error. Freshdex reads both as an empty alternative. So `b(|a)` matches "b" instead of "b|a", and `a||b` matches "", "a" and "b" instead of "a" and "|b". `a|` gets 200 instead of 400, so a delete by query whose pattern was joined from a list with an empty entry deletes other rows. Besides, `\s` matches U+000B, which is `\S` in Lucene. `include` and `exclude` of `terms` differ in the same way. That breaks QUERY-1. `a|b` and a space agree. 0.3.0 has the bug.
- **Cause:** `freshdex-text/src/pattern.rs` has the rule for a missing left operand only for `&`, and translates `\s` to the POSIX class `space`.
- **Fix:** one rule, as in Lucene: `&`, `|` and `)` stand for themselves where an operand must start, and a pattern cannot end there. `\s` [lists its characters](regexp-space-matches-form-feed.md).
- **Test:** `test_regular_expressions.py`.
