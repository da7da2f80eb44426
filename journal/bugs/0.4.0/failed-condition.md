# A failed `if_seq_no` hides a bulk's cost, so it is applied in part or exhausts the memory (open)

- **Found by:** the tester of the fixes to bulks.
- **Symptom:** 600 scripts that append to a row of 1 MiB get 413 on a node of 1 GiB. With a delete of that row before them whose `if_seq_no` is stale, the bulk gets 200: one 409, 259 scripts applied and 341 with 429. No other request runs. That breaks CORE-2 and CORE-3. The same items for eight indexes in one bulk exhaust the node's memory.
- **Cause:** `Forecaster::forecast_change` assumes that every `if_seq_no` holds, "so it errs on the high side". For an operation that deletes or shrinks the row, that is the low side: the later scripts are forecast on an absent row, cost nothing and reserve nothing. A patch that shrinks the row and then fails with 400, because the row would exceed 8 MiB, has the same effect. The shard then ends the exemption at the output limit, which is per index. Both symptoms are older than 31211820, which misses this case.
- **Test:** `test_scripts_after_a_failed_condition_are_atomic` and `test_scripts_after_failed_conditions_fit_memory` in `test_open_failed_condition.py`. The bulk without the delete passes.
