# `\s` of a regular expression matches a form feed

- **Found by:** the tester of the fixes to scores and scripts, by a comparison of 1,028 random patterns with OpenSearch 3.5.
- **Symptom:** `a\sb` matches the keyword with U+000C between its letters, and `a\Sb` misses it. OpenSearch does the reverse, in `regexp` and in the `include` of `terms`. That breaks QUERY-1. Space, tab, line feed, carriage return and U+000B agree. 0.3.0 has the bug, so d0fee416 has not caused it, but has fixed only one of the two characters.
- **Cause:** `translate_escape` in `freshdex-text/src/pattern.rs` lists `\f` among five characters, where Lucene has four. The unit test's case `(r"\s\S", "\x0c\x0b", ...)` and the journal's "five characters" record the wrong result.
- **Fix:** the class has Lucene's four characters. The first fix had taken the fifth from memory, without a comparison.
- **Test:** `test_regexp_whitespace.py`.
