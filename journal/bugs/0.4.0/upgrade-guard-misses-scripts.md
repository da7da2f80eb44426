# An unfinished upgrade accepted scripts that it ran wrongly

- **Found by:** the tester of the script fixes.
- **Symptom:** at cluster version 4, scripts with held views, `each` or `compute` stored other values than Painless, and one aborted the node of 0.3.0.
- **Cause:** the gateway had a list of harmful patterns of syntax, and accepted everything else.
- **Fix:** `version_5_guard.rs` follows each value whose meaning version 5 changes through the compiled code, and refuses every use that it does not know to be the same in both versions.
- **Test:** `check_cases` in `freshdex-script/tests/version_5.rs` requires the refusal of each script whose two results differ. The `upgrade_*` tests there have the reported scripts, and ordinary ones.
- **Cost:** until version 5, harmless scripts get 400 too, such as each with `substring` or `equalsIgnoreCase`, or one that keeps a `keySet` in a variable.
