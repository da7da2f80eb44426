# A write during a rebuild mapped fields that contradicted the rebuild's mapping

- **Found by:** the core tester.
- **Symptom:** two cases of a dynamic index. Both are in 0.3.0 too.
  1. A rebuild adds `location` as a `geo_point`. A write with the valid point `{"lat": 1, "lon": 2}` gets 201, and maps `location.lat` and `location.lon` as `long`. The rebuild then fails at its switch with "cannot change field [location] between an object and a leaf", and only `_reindex` can give the field that type. With the point `"1,2"`, the rebuild completes.
  2. A rebuild sets `dynamic: strict`. A write with an unmapped field gets 201 and maps it. In an object that the rebuild enables with `strict`, such a value is stored unmapped. That breaks "While the task runs, a write must fit both mappings" in docs/mappings.md.
- **Cause:** a write is checked only against the pending fields (`check_pending_values`). Dynamic mapping consults only the live mapping, and `PendingMapping` has neither the target's objects nor its `dynamic`.
- **Fix:** from cluster version 5, the pending mapping has the objects that the rebuild adds or changes. Each value that the live mapping does not map is checked against them before it is stored or mapped, also in apply (`mapping/pending_objects.rs`).
  A point object still maps `lat` and `lon` in the live mapping, which a cancellation needs. The switch no longer refuses an object that has appeared since the start at the path of a pending field: the task starts again and retires its fields.
- **Rejected:** refusing the point object would refuse a document that fits both mappings. Giving the live mapping the `geo_point` would survive a cancellation.
- **First attempt:** the same fix was part of [a commit that was reverted](enabled-object-misses-rows.md#the-failed-attempt) for its other part.
- **Test:** `ConcurrentWriteTest` in `test_rebuild_dynamic_mapping.py`. All but the point as a string failed before.
- **Cost:** while a rebuild changes an object, each member with an unmapped part is parsed once more.
- **Remains:** a field that a concurrent write maps in the live mapping keeps that type, even if the rebuild has other templates or `dynamic: false`. That is the result of a write just before the rebuild. A rebuild that starts below cluster version 5 does not apply its `dynamic` to writes.
