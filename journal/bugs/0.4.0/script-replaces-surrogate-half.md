# Capitalizing a title destroyed a leading emoji

- **Found by:** the tester of the script fixes.
- **Symptom:** `t.substring(0, 1).toUpperCase() + t.substring(1)` stored U+FFFD and half of a pair.
- **Cause:** only concatenation and storing read the halves that a string's U+FFFD stands for.
- **Fix:** from semantics version 5, adjacent halves join, and string methods and `==` use the code units. `replace`, `splitOnToken` and `equalsIgnoreCase` give 400 where a half would matter. Keys of a map still compare halves as U+FFFD. Also as in Painless: `Math.pow` of 1 with an exponent that is not finite, the overflow of a `long` average, `sorted().limit(0)` (which the lazy streams had broken), and no lambda assigns an outer variable.
- **Test:** `string_methods_keep_half_of_a_surrogate_pair` and `extreme_arguments_have_the_results_of_java` in `freshdex-script/tests/version_5.rs`.
