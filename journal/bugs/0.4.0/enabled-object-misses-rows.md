# A rebuild that enabled an object indexed none of its stored values

- **Found by:** the core tester.
- **Symptom:** `details` has `enabled: false`, and a row has `{"details": {"stock": 1}}`. A search of `details.stock` gets 400. A rebuild with `"details": {"type": "object"}` under `dynamic: true` succeeds, and the search then returns no row, without an error. After a new row has mapped `details.stock`, it returns only that row. That contradicts "A rebuild indexes the stored documents again" in docs/mappings.md, and a new index with the same mapping finds the row. A rebuild that names `stock` finds it too, and so does the search after `_update_by_query`. A rebuild from `dynamic: false` to `true` behaves in the same way. The manual names `_update_by_query` only for that second case. 0.3.0 has it too.
- **Cause:** `RebuildTarget::new` takes its fields only from the request and the live mapping. `check_members` in write/rebuild.rs skips a stored value without a pending field, although the target would map it dynamically.
- **Fix:** the rule behind this bug and [the next](rebuild-accepts-unfit-write.md) is that the target's objects and `dynamic` modes apply to every value, not only its fields. If a row can have an unmapped value that the target would map, the coordinator's node reads all rows as an export does, and maps their values by the code of `_update_by_query`.
  The fields join the request, and the pass starts again, so they are complete at the switch. A second scan after the switch finds the fields that only concurrent writes have, and restarts the second pass. It needs cluster version 5.
- **Rejected:** a pass that stops at each unmapped value would restart once per field, and use field ids quadratically. One scan after the switch would leave searches incomplete until the task ends.
- **Test:** `StoredValueTest` in `test_rebuild_dynamic_mapping.py`. All six tests failed before.
- **Cost:** two reads of all sources, in each rebuild of an index in which `dynamic` or `enabled` has ever let an object map more. A failover repeats a scan, and a cancelled one keeps its snapshot for two minutes. If the mapping grows during the second scan, scrolls end once more, as at the switch. Stored values that exceed the field limit, or contradict the type of the first one, now fail the task.
- **Remains:** a field that is first written after the first scan is complete only when the task ends, like one that was added earlier. So are all found fields if one of them is a vector or is beside a `nested` object. If the second scan meets the field limit, it logs a warning, and the other values stay unmapped, because the task can no longer fail.
