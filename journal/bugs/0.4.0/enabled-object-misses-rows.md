# A rebuild that enables an object indexes none of its stored values (open)

- **Found by:** the core tester.
- **Symptom:** `details` has `enabled: false`, and a row has `{"details": {"stock": 1}}`. A search of `details.stock` gets 400. A rebuild with `"details": {"type": "object"}` under `dynamic: true` succeeds, and the search then returns no row, without an error. After a new row has mapped `details.stock`, it returns only that row. That contradicts "A rebuild indexes the stored documents again" in docs/mappings.md, and a new index with the same mapping finds the row. A rebuild that names `stock` finds it too, and so does the search after `_update_by_query`. A rebuild from `dynamic: false` to `true` behaves in the same way. The manual names `_update_by_query` only for that second case. 0.3.0 has it too.
- **Cause:** `RebuildTarget::new` takes its fields only from the request and the live mapping. `check_members` in write/rebuild.rs skips a stored value without a pending field, although the target would map it dynamically.
- **Test:** `test_rebuild_indexes_dynamic_member` in `test_open_enabled_object_misses_rows.py`. The rebuild that names the member passes.

## The failed attempt

Commit 4d355bf0 let the coordinator's node read all rows as an export does, and add their unmapped fields to the rebuild's request. A second scan followed the switch. It passed six new tests, and was reverted, because its tester found worse bugs than this one:

| Find | Symptom | Cause |
|---|---|---|
| A detected type replaced an acknowledged one | A `double` of `PUT _mapping` became `long`, so `price > 1.2` missed 1.5, also in a rebuild of only an analyzer | `extend_request` took detected fields for named ones |
| The scan never ended | On two nodes, no switch after 8 minutes. One node took 357 s | The snapshots on other nodes were not renewed, and expired after 120 s |
| Exports got 429 | After four cancelled rebuilds | Their snapshots stayed pinned |
| Rows were still missed | Beside a nested or vector field, with two types, or with a scalar after an object | The second scan could not fail the task |
| A copy never indexed the fields | A clone or snapshot from between the switch and the second scan | A copy inherits no task |

A further attempt needs detected fields that yield to every later mapping, and `PinnedShards` with its renewals for the whole scan. The commit also has a fix of [the writes during a rebuild](rebuild-accepts-unfit-write.md), in which the tester found no bug.
