# A failed `if_seq_no` hides a bulk's cost, so it is applied in part or exhausts the memory

- **Found by:** the tester of the fixes to bulks.
- **Symptom:** 600 scripts that append to a row of 1 MiB get 413 on a node of 1 GiB. With a delete of that row before them whose `if_seq_no` is stale, the bulk gets 200: one 409, 259 scripts applied and 341 with 429. No other request runs. That breaks CORE-2 and CORE-3. The same items for eight indexes in one bulk exhaust the node's memory.
- **Cause:** `Forecaster::forecast_change` assumes that every `if_seq_no` holds, "so it errs on the high side". For an operation that deletes or shrinks the row, that is the low side: the later scripts are forecast on an absent row, cost nothing and reserve nothing. A patch that shrinks the row and then fails with 400, because the row would exceed 8 MiB, has the same effect. The shard then ends the exemption at the output limit, which is per index. Both symptoms are older than 31211820, which misses this case.
- **Fix:** the snapshot decides each condition. Where that leaves an outcome uncertain, the forecast runs again and the costlier run counts: once with every `if_seq_no` above the snapshot's version holding,
  and once with the failure of each operation that may fail and would remove large values before a later operation of its key. That includes a patch that exceeds a limit of its row.
- **Test:** `test_failed_condition.py`, in which both tests of failed conditions were expected failures. It also has the oversized patch, and an unconditional delete, whose bulk must pass.
- **Cost:** such a bulk is forecast up to three times. One that removes a large row under a valid condition and then changes it hundreds of times is charged for the large row, and can get 413.
