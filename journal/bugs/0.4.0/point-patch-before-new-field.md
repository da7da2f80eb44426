# A bulk's patch of one coordinate gets 429 if a new field follows it

- **Found by:** the tester of the fixes to scores and scripts, by a comparison of 99 bulks with OpenSearch 3.5.
- **Symptom:** on an idle node, the bulk item `{"doc": {"location": {"lat": 3}, "stock": 1}}` gets 429 "adds a field that had to be mapped first" while `stock` is unmapped. So does a patch with the coordinate and the new field in one object, in either order. No other write is in flight, whereas docs/mappings.md allows that 429 only "because its row has changed meanwhile, or because its bulk has read over 100 MiB". A repetition succeeds, but a client without retries loses the item, and OpenSearch answers 200. `_update`, a whole point, and `stock` before `location` all succeed. 0.3.0 has it, so 2215f93a has not caused it. That commit fixed the other order, and its test of this order uses `_update`, which hides the 429.
- **Cause:** the incomplete point is the patch's first error, and `encode_patch` then deferred the patch without reading its later values. So the new field was met only in apply.
- **Fix:** such a patch is checked again with `null` for its points, and an unmapped value sends it to `NewFields::resolve_item`, as in the other order.
- **Failed attempt:** that alone mapped the new field of an invalid patch with `doc_as_upsert`, which was taken to be always written. The other order had done so before. An update with a point now always reads its row first.
  198 combinations of patches, upserts, `dynamic` and missing rows then gave the same status, row and mapping in `_bulk` and `_update`; 9 had differed.
- **Test:** `test_bulk_*` and `test_invalid_upsert_of_a_coordinate_adds_no_field` in `test_point_patches.py`.
- **Cost:** a patch with an incomplete point is parsed twice more.
