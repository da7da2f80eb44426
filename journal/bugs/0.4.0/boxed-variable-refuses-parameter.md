# A script that assigns an integer parameter to a `Double` or `Long` gets 400

- **Found by:** the tester of the fixes to scores and scripts, by a comparison with OpenSearch 3.5.
- **Symptom:** `Long count = params.count; ctx._source.stock += count` with `"count": 2` gets 400 "cannot get a [java.lang.Long] from [int]". So does `Double price = params.price` whenever the price is a whole number, which JavaScript sends without a fraction. OpenSearch and 0.3.0 apply these updates, so the same script starts to fail once an upgraded cluster reaches version 5, also in `_update_by_query`. Clients drop an item with 400. That breaks "Results are those of Painless" in docs/scripts.md. Of 31 assignments that were compared, OpenSearch runs 23, and 22 of those now get 400: from `params.x`, `params['x']`, `params.get` and `getOrDefault`, a `def` variable, a loop variable, a lambda's parameter, a function that returns `def`, an element of a declared `Map` or `List`, `?:` and `?.`. A `long` or `double` variable works, and so does a parameter with a fraction. **2778f44d has caused it:** the build before it stores OpenSearch's value in all of these.
- **Cause:** `emit_assignment_conversion` in `freshdex-script/src/compiler/mod.rs` checks every assignment to a boxed variable, and `Value::convert_to` then takes no other number. But Painless widens a `def` into a boxed type. It fails only if the value comes directly from a dynamic call site, such as `ctx._source.stock`, `params.map.key` or `params.count + 1`, or if its static type is another number. The fix was compared only with the first of those forms. The changelog's "As in Painless, it gets 400 ... if it assigns another type of number to a `Long`, `Float` or `Double`" is wrong too.
- **Fix:** only a value that comes directly from `ctx._source` is checked. Every other assignment converts its number, as in 0.3.0, also where Painless refuses it, which the known issues list.
- **Test:** `test_boxed_variables.py`.
- **Second fix:** 66 expressions in declarations, assignments, arguments and results gave Painless's rule. A boxed type takes no other number from an operation on a `def`, from a lambda's caller, or, in an assignment, from a static type. `compiler/boxed_types.rs` checks those wherever the text proves the origin. No script of that comparison that OpenSearch runs gets 400. The two new tests failed before.
- **Left open:** the compiler does not tell a `def` variable from an `Object`, an entry or an array, so `x + 1` and `x.get('n')` still widen. Painless also refuses `Double x = 1.0`. A search's script has no check, because nodes of 0.3.0 cannot decode it. `test_open_scripts.py` has the first case.
