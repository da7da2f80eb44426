# A final conditional of a script split one bucket in two

- **Found by:** the suspects tester.
- **Symptom:** the `terms` script `cond ? 1.0 : 1` gave the buckets `1` and `1.0`.
- **Cause:** a final expression was compiled like a `return`, whose declared type suppresses the promotion of the branches. Results of `hashCode` and of streams of a declared list had no static type either.
- **Fix:** a final expression infers its type, also in a function, and those methods have their types. Compiled code is logged, so no replay changes.
- **Test:** `test_final_conditional_promotes_its_branches`, and `conditional_promotes_the_typed_result_of_a_method` in `freshdex-script/tests/version_5.rs`.
