# A stall of `cluster/state` still uses up `gc_deletes` (open)

- **Found by:** the tester of the fixes to scrolls, exports and deleted data.
- **Symptom:** with `gc_deletes` of 6 s, the store holds the requests for `cluster/state` for 9 s, and answers all others. A delete with the external version 5 gets 200 after the stall. A write with version 3 follows at once, gets 201 and revives the row. That breaks WRITE-8, and "it counts from the acknowledgement" in docs/api.md. A longer `gc_deletes` is shortened by the stall, which the write's timeout limits to 20 s.
- **Cause:** `SteadyClock::record_read_timestamp` starts the retention once the index's read timestamp has passed the batch. But the gateway acknowledges only after the store has also confirmed the catalog (`gateway/commit_confirmation.rs`), and the owner does not know of that wait. By the code, a pause of the gateway after the commit has the same effect. No fix has caused it: 0.3.0 has it too, and 99459619 has missed this case.
- **Test:** `test_delete_outlasts_a_stall_of_the_cluster_state` in `test_open_delayed_confirmation.py`. The same stall of the log passes.
