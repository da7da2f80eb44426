# A change by query runs its filter's script on the rows that a comparison with 0 excludes

- **Found by:** the tester of the fixes to scores and scripts, from the code, and by a comparison with OpenSearch 3.5.
- **Symptom:** `price` is a `double`, and a row with the price 0 has no `cost`. An `_update_by_query` with `must_not: {"term": {"price": 0}}` beside the filter script `doc.cost.value > doc.price.value` gets 400 "script has failed on document [0]". So does the usual guard of a division, `1000 / doc.cents.value`, and `lt: 0` beside a `script` or `script_score`. No row has `-0.0`. That breaks "A failure on a row that the other clauses exclude has no effect" in docs/scripts.md. `_count` serves the same query, and the change succeeds with a `long` or with `gt: 0`. **0c130ac3 has caused it:** OpenSearch, 0.3.0 and the build before it change the same rows, on one shard and on two.
- **Cause:** `create_uncertain_query` in `by_query/uncertain_rows.rs` widens the comparison to the rows with 0, and leaves the query's scripts in place. So they run on exactly the rows that the guard had excluded, and their failure ends the change.
- **Fix:** the search for `-0.0` runs no script, and takes its result as unknown. Such a change therefore reads the field in all rows that its other clauses match, and gets 400 if one has `-0.0`.
- **Test:** `test_guarded_change_scripts.py`.
- **Second fix:** a reader of the code saw that the functions of a `function_score` under `min_score` still ran on those rows. The rule now covers everything that can fail: a `min_score` above a script or a `field_value_factor` has an unknown result. Both cases in that test failed before.
