# Scripts stored other values than Painless for subnormal numbers and surrogate halves

- **Found by:** the audit of the listed differences.
- **Symptom:** `Double.MIN_VALUE` was `5.0E-324`, `replace('', x)` skipped the middle of a surrogate pair, and two different halves were one key of a map.
- **Cause:** Rust prints the shortest digits, and its strings hold a half as U+FFFD.
- **Fix:** from semantics version 5, the first two follow Java, and colliding keys are a 400.
- **Fixed later:** [the order of maps, `Double d = 1` and removals in a loop](script-maps-differ-from-painless.md).
- **Test:** `extreme_values_have_the_text_of_java` and `halves_of_surrogate_pairs_are_not_one_key` in `freshdex-script/tests/version_5.rs`.
