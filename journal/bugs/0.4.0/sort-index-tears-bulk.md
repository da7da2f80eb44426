# A bulk of scalar patches is applied in part under a multi-valued sort index

- **Found by:** the core tester.
- **Symptom:** an index has `index.sort.field: [tags, price]`, and 4,000 rows with 2,000 tags each, on an idle node of 1 GiB at cluster version 5. One bulk patches the `price` of each row once. 2,922 items are applied, and 1,078 get 429 "earlier updates of large rows have exhausted the budget of the shard". A count then finds 1,078 rows with the old price. So do 50,000 patches of 1,000 rows with 500 tags on 4 shards (36,556 applied), and 20,000 patches of 500 rows with 2,000 tags (4,939 applied). That breaks the atomicity of a bulk, and "An overload delays or refuses the whole batch" in docs/guarantees.md (CORE-2). No other write is in flight, and no row is rewritten. Without `index.sort.field`, all 20,000 patches are applied in 0.3 s. 0.3.0 applies 2,133 of them.
- **Cause:** a patch of the second sort field writes one entry of the composite index for each value of the first. `Classifier::depends_on_row` in gateway/forecast.rs does not know that index, so up to 4,096 such patches get no forecast. With a forecast, `measure_kept_values` in write/forecast.rs omits the entries too. `BulkLimits::is_exempt` then ends the exemption in the middle of the bulk.
- **Fix:** apply charges payloads, values, postings and index entries. Only a composite index writes entries for a field that a patch does not name, and the forecast now counts them (`write/forecast/composite_index.rs`), also for values from the same bulk.
  A patch goes without a forecast only if its worst case on a small row fits its allowance (`Classifier::may_exceed_allowance`). That excludes patches of the second sort field, and short patches of so many members that their small groups exceed it.
- **Rejected:** asking only shards whose first sort field has several values in some row. The gateway would trust that answer for a second, in which one row can gain thousands of values.
- **Test:** `test_sort_index_bulks.py`, `test_patches_of_many_groups.py` and `patches_of_the_second_sort_field_are_whole`.
- **Cost:** every bulk with over 16 patches for a shard has its patches of the second sort field forecast, which takes a call to the owner and its CPU time. The price patches of the reference workload are such patches.
  In one run each of `bench --profile attributes` at 40,000 writes/s, with development builds on a loaded machine, the nodes' CPU time rose by 44% and the p99 from 123 to 160 ms.
  A bulk whose entries exceed a node's capacity gets 413, as that of the test does.
