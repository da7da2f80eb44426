# A write during a rebuild maps fields that contradict the rebuild's mapping (open)

- **Found by:** the core tester.
- **Symptom:** two cases of a dynamic index. Both are in 0.3.0 too.
  1. A rebuild adds `location` as a `geo_point`. A write with the valid point `{"lat": 1, "lon": 2}` gets 201, and maps `location.lat` and `location.lon` as `long`. The rebuild then fails at its switch with "cannot change field [location] between an object and a leaf", and only `_reindex` can give the field that type. With the point `"1,2"`, the rebuild completes.
  2. A rebuild sets `dynamic: strict`. A write with an unmapped field gets 201 and maps it. In an object that the rebuild enables with `strict`, such a value is stored unmapped. That breaks "While the task runs, a write must fit both mappings" in docs/mappings.md.
- **Cause:** a write is checked only against the pending fields (`check_pending_values`). Dynamic mapping consults only the live mapping, and `PendingMapping` has neither the target's objects nor its `dynamic`.
- **Test:** `test_point_object_does_not_fail_rebuild` and `test_strict_mapping_of_rebuild_refuses_unmapped_field` in `test_open_rebuild_accepts_unfit_write.py`. The point as a string passes.
- **Failed attempt:** its fix was part of [a commit that was reverted](enabled-object-misses-rows.md#the-failed-attempt).
