# A bulk's patch of one coordinate gets 429 if a new field follows it (open)

- **Found by:** the tester of the fixes to scores and scripts, by a comparison of 99 bulks with OpenSearch 3.5.
- **Symptom:** on an idle node, the bulk item `{"doc": {"location": {"lat": 3}, "stock": 1}}` gets 429 "adds a field that had to be mapped first" while `stock` is unmapped. So does a patch with the coordinate and the new field in one object, in either order. No other write is in flight, whereas docs/mappings.md allows that 429 only "because its row has changed meanwhile, or because its bulk has read over 100 MiB". A repetition succeeds, but a client without retries loses the item, and OpenSearch answers 200. `_update`, a whole point, and `stock` before `location` all succeed. 0.3.0 has it, so 2215f93a has not caused it. That commit fixed the other order, and its test of this order uses `_update`, which hides the 429.
- **Cause:** probably the incomplete point is the item's first error. `NewFields::resolve_item` then sees no unmapped value and requests no row, and the deferred patch meets the new field only when it is applied.
- **Test:** `test_open_point_patch_before_new_field.py`.
