# A removed map entry lost its value

- **Found by:** the writes tester.
- **Symptom:** a script that renamed or trimmed the keys of a map stored nulls, with status 200.
- **Cause:** an entry was a map and a key, and looked the key up at each use. A comparison with OpenSearch showed the same kind of mistake in `keySet`, `values`, `subList`, `forEach` and `replaceAll`, which were copies.
- **Fix:** from semantics version 5, a map has one entry object per key, which keeps its value when the key is removed. Views and sublists follow their collection (`freshdex-script/src/views.rs`). Below cluster version 5, a gateway refuses a script that holds entries of the row and removes keys.
- **Rejected:** letting a loop read the live view. A loop that renames keys would silently skip some. It visits the keys that the map had at its start, as in 0.3.0, although Painless fails there.
- **Test:** `removed_entry_keeps_its_value` and `view_follows_its_collection` in `freshdex-script/tests/version_5.rs`, which also fix the results of version 4; the differential test.
- **Cost:** a sublist that is used after its list has changed size gets 400, as in Painless. The refusal during an upgrade also hits some scripts that are not affected.
