# A map entry that is its own value aborted every node

- **Found by:** the stress tester.
- **Symptom:** `m[e.getKey()] = e` and then `m.toString()` overflowed the stack. The update was logged, so each node aborted in turn, and the index stayed red.
- **Cause:** formatting recursed into an entry without raising the depth.
- **Fix:** formatting uses an explicit stack, in every semantics version. In version 4 the work limit fails that one update, so a store in the crash loop opens and no batch is skipped. Version 5 counts an entry within an entry as a level. Below cluster version 5, a gateway refuses a script that stores the variable of a loop over `entrySet` in a map, because an old node would abort.
- **Rejected:** raising the depth in version 4. That would fail a chain of over 1,000 entries without a cycle, which version 4 accepts if it fits the stack.
- **Test:** `entry_that_is_its_own_value_fails_in_each_version` and `long_chain_of_entries_keeps_its_result_in_version_4` in `freshdex-script/tests/version_5.rs`.
- **Cost:** none measured.
