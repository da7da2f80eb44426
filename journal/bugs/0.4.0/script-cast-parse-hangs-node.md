# An invalid script of 1 KB blocked an HTTP thread

- **Found by:** the stress tester.
- **Symptom:** 25 times `(Long)[` before a syntax error got no response.
- **Cause:** `Long` is a type and a valid name of a variable, so each level was parsed as a cast and again as an element access.
- **Fix:** a parenthesized type is always a cast. No other pair of alternatives in the grammar parses the same operand twice. The compiler also copied the rest of an `else if` chain once per branch, and now copies each branch once.
- **Test:** `invalid_operand_of_nested_casts_is_parsed_once` in `freshdex-script/tests/version_5.rs`.
- **Cost:** a variable that is named like a type cannot stand alone in parentheses.
