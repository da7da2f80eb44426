# A rebuild that enabled an object indexed none of its stored values

- **Found by:** the core tester.
- **Symptom:** `details` has `enabled: false`, and a row has `{"details": {"stock": 1}}`. A search of `details.stock` gets 400. A rebuild with `"details": {"type": "object"}` under `dynamic: true` succeeds, and the search then returns no row, without an error. After a new row has mapped `details.stock`, it returns only that row. That contradicts "A rebuild indexes the stored documents again" in docs/mappings.md, and a new index with the same mapping finds the row. A rebuild that names `stock` finds it too, and so does the search after `_update_by_query`. A rebuild from `dynamic: false` to `true` behaves in the same way. The manual names `_update_by_query` only for that second case. 0.3.0 has it too.
- **Cause:** `RebuildTarget::new` takes its fields only from the request and the live mapping. `check_members` in write/rebuild.rs skips a stored value without a pending field, although the target would map it dynamically.
- **Fix:** the wrong answer is now an error. From cluster version 5, a value without a field does not fit the rebuild's mapping if that mapping would map it dynamically and the live one would not (`mapping/pending_objects.rs`).
  The existing rules for unfit values do the rest: the pass stops at such a row and fails the task, a write with one gets 400, and a late or unchecked batch with one restarts the pass. The error names the field and both remedies: name the field, or rebuild with `dynamic: false` and then use `PUT _mapping` and `_update_by_query`.
  No type is detected, no snapshot is pinned and nothing follows the switch, so the finds below cannot recur. A stored scalar for such an object does not fit either.
- **Test:** `StoredValueTest` in `test_rebuild_dynamic_mapping.py`, and `late_value_that_only_the_new_mapping_would_map_stops_the_pass`.
  With 300,001 rows on three nodes and a debug build, the last row failed the task after 19 s. With its field named, the task survived a kill of all nodes, and every row matched.
- **Cost:** such a rebuild, which used to succeed, fails, and names one field per attempt. While it runs, writes with those values get 400, because an accepted one could commit between the last check and the switch. If a rebuild changes an object, its pass and apply parse each member that is no field once more.
- **Remains:** a rebuild that starts below cluster version 5 checks nothing, because an old replica would not stop at the same row (`test_open_rebuild_during_upgrade.py`). As after `PUT _mapping`, values from before an earlier change to `dynamic: true` need `_update_by_query`. By the code, so does a row that an import or `_update_by_query` writes unchecked in the moment before the switch.

## The failed attempt

Commit 4d355bf0 let the coordinator's node read all rows as an export does, and add their unmapped fields to the rebuild's request. A second scan followed the switch. It passed six new tests, and was reverted, because its tester found worse bugs than this one:

| Find | Symptom | Cause |
|---|---|---|
| A detected type replaced an acknowledged one | A `double` of `PUT _mapping` became `long`, so `price > 1.2` missed 1.5, also in a rebuild of only an analyzer | `extend_request` took detected fields for named ones |
| The scan never ended | On two nodes, no switch after 8 minutes. One node took 357 s | The snapshots on other nodes were not renewed, and expired after 120 s |
| Exports got 429 | After four cancelled rebuilds | Their snapshots stayed pinned |
| Rows were still missed | Beside a nested or vector field, with two types, or with a scalar after an object | The second scan could not fail the task |
| A copy never indexed the fields | A clone or snapshot from between the switch and the second scan | A copy inherits no task |

Detecting the fields would need types that yield to every later mapping, and `PinnedShards` with its renewals for the whole scan. That was not tried again.
