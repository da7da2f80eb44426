# A restore to a time returns a deleted index whose name is an alias at that time

- **Found by:** the operator tester.
- **Symptom:** an operator undoes a bad write as docs/snapshots.md says: `freshdex restore products products-2`, then `POST /_aliases` with `remove_index` of `products` and the alias `products` on `products-2`. Clients keep writing to `products`.
  A later `freshdex restore products products-3 --time T` prints "restored products at T" and exits with 0. The new index has the last state of the deleted index: the bad write that was undone, and none of the writes that `products` acknowledged since.
  That breaks "has every write that was acknowledged a second before that time", and the rule that a time after a deletion gives the last state "unless another index has got the name by then".
  The same follows any migration from an index to an alias, for as long as the old history is retained. It needs no fault. With a new index of that name in place of the alias, the restore uses that index or gets 400. 0.3.0 has it too.
- **Cause:** `record_name_reuse` (`coordinator/windows.rs`) runs only when an index is created or deleted, not when an alias gets the name. The fallback in `find_source` (`gateway/history.rs`) is `state.find_index(name)`, which resolves no alias.
  The existing `name_reuse_timestamp` can record an alias too, also one that comes with a creation, a template or a restore.
- **Fix:** every name of an index counts, also an alias. An index that gains one records the time, and one that loses or shares one without a record sets the window's end. A name that is still in use needs no record.
- **Test:** `test_restore_of_alias_name.py`.
