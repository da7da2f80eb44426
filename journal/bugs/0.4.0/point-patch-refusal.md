# A patch of one coordinate gets 400 beside a new field

- **Found by:** the core tester, by comparing bulks with their items sent one at a time.
- **Symptom:** a row has `"location": {"lat": 1, "lon": 2}` in a `geo_point`, and `stock` is not mapped yet. The update `{"doc": {"stock": 1, "location": {"lat": 3}}}` gets 400 "expected a point". So does `{"doc": {"location": {"lat": 3}}, "upsert": {"stock": 1}}`, and one whose unused `upsert` is invalid. That breaks "`{"lat": 1}` moves a point" in docs/facets-and-ranking.md (NEST-7), and clients drop an item with 400. The same patch with `location` before `stock`, or with a mapped `upsert`, succeeds. 0.3.0 has it too.
- **Cause:** from the code: the unmapped or invalid value sends the update to `NewFields::resolve_item` in write/new_fields.rs. The mapping of its new fields then validates the partial point by itself, without the stored one.
- **Fix:** the dry run that selects the new fields had read the row without its source, because only scripts requested one. A patch of a point now requests the sources too, also for a later item of its row.
- **Test:** `test_point_patch_follows_new_field` and `test_point_patch_has_upsert_with_new_field` in `test_point_patches.py`. The two other tests are their controls.
