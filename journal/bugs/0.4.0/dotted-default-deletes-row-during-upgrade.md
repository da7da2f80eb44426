# At cluster version 3, scripts with dotted keys deleted rows

- **Found by:** the suspects tester.
- **Symptom:** a script that merged defaults with a dotted key and an object of the row by `putAll` deleted the row or stored a default, with status 200.
- **Cause:** semantics version 3 is frozen, and its `putAll` confuses a dotted key with a copied nested value.
- **Fix:** below cluster version 4, a gateway refuses a script that passes `putAll` a map that is not from `params`, if a string of its text or its `params` has a dot. An old gateway still accepts it.
- **Test:** `unfinished_upgrade_refuses_the_scripts_that_it_would_run_wrongly` in `freshdex/tests/cluster_processes/changed_rows.rs`.
- **Cost:** some scripts that are not affected get 400 until the upgrade ends.
