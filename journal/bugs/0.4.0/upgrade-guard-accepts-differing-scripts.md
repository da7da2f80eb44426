# During an upgrade, four kinds of scripts stored another value than Painless

- **Found by:** the tester of the second fixes.
- **Symptom:** at cluster version 4, these ran with the results of 0.3.0: a change in an argument of a stream or view, a change of `params` through the row during a loop, a variable that gets an array later in a loop, and string methods on a stored half of a surrogate pair.
- **Cause:** the guard ignored operands that wait on the stack, took `params` and members for distinct collections, and did not follow backward jumps.
- **Fix:** it refuses the first three.
- **Left open:** the fourth depends on the row. Recognizing it would refuse each `trim`, `toLowerCase` and `==` during the upgrade. `test_trim_keeps_half_of_a_surrogate_pair` is expected to fail.
- **Test:** `upgrade_refuses_changes_that_a_pending_value_or_a_later_iteration_observes` in `freshdex-script/tests/version_5.rs`.
