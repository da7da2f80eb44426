# Supported script methods returned other values than Painless

- **Found by:** the writes tester. About 190 more scripts were then compared with OpenSearch 3.5.
- **Symptom:** `Optional.map` kept null, `orElse` and `Double.toString` did not convert their argument, and key sets compared as lists. The comparison added side effects in streams, such as `filter(x -> !r.contains(x)).forEach(x -> r.add(x))`, boxed casts, `equalsIgnoreCase`, `each`, and `substring` within a surrogate pair.
- **Cause:** streams, optionals, sets and arrays were all plain lists, and the boxed types were `def`.
- **Fix:** from semantics version 5, streams are lazy and optionals are a type of their own (`library/lazy_streams.rs`). The compiler emits the conversions with existing instructions, so those apply at any cluster version. `upgrade_hazards.rs` refuses the recognizable cases below cluster version 5.
- **Not fixed:** the rare cases in `tests/compatibility/README.md`. Maps and `Math` have [their own entry](script-maps-differ-from-painless.md). Some scripts that Painless refuses still run.
- **Test:** `freshdex-script/tests/version_5.rs`; the differential test.
- **Cost:** as in Painless, a script can no longer store a stream or an optional, or assign an outer variable in a step of a stream. A stream has at most 100 steps.
