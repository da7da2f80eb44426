# During an upgrade, an upgraded node stores a script's result in the former order of a map (open)

- **Found by:** the tester of the fixes to scripts, dates and rebuilds, on a cluster with one node of 0.3.0.
- **Symptom:** docs/cluster-changes.md says that an upgraded node refuses the scripts whose result version 5 may correct. It accepts `ctx._source.keys = String.join(',', ctx._source.size.keySet())` in a scripted upsert, and stores `width,height,depth`. OpenSearch 3.5 and the same node at cluster version 5 store `depth,width,height`. The same holds for a map of `params`, for `toString` and streams of such a map, and for a result that depends on the order of `ctx._source`, which version 5 refuses. It is no regression: 0.3.0 and the build before 640fad3a store the same. But the README's two entries were removed or narrowed as if the fix applied at every cluster version.
- **Cause:** `version_5_guard::check_code` has no rule for a result that depends on the order of an iteration.
- **Why it is open:** there was no attempt. Version 4 must keep its order for a replay, so only a refusal is possible. The guard sees the code and not the row, and would also refuse ordinary loops over `params` or a map, which 0.3.0 runs.
- **Test:** `test_open_script_order_during_upgrade.py`.
