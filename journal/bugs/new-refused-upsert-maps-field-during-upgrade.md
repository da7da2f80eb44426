# During an upgrade, an upsert that got 409 for a remembered delete mapped its field (partly open)

**Found by** the fields audit, with one node of `dd3df4c` and one new node. After deletes with external version 5, 32 upserts with version 4 got 409, and 18 mapped their new field. With two new nodes, none did.

**Cause.** An owner of `dd3df4c` [reports no version of a remembered delete](new-update-refused-forever.md), so the dry run took the upsert for applied.
If the delete was in the same bulk, the missing version made the conflict look like a concurrent change, and the upsert got 429 instead of 409.

**Fix.** That owner does check a condition before it runs a script. Until the upgrade is complete, the gateway therefore sends a scripted upsert with the item's condition, whose script only sets `ctx.op = 'noop'`.
A conflict gives a lower bound for the version. An upsert that conflicts with that bound accepts a conflict without a version.
Treating each missing row as a conflict was rejected, because it would refuse valid upserts.

**Test.** `upsert_below_a_remembered_delete_maps_no_field_during_an_upgrade` failed before the fix; it has a mock of that owner. With real nodes of both releases, 17 of 32 refused upserts mapped their field
before and none afterward, in each of six forms of upsert. Valid upserts still mapped theirs, and the probes created no row.

**Open.**

- After a delete in the same bulk, the upsert still gets 429, or [a 409 of another type](new-stale-upsert-error-type-during-upgrade.md) before a later item, and a version conflict when it is repeated (`known_issue_upsert_below_a_delete_of_its_bulk_gets_409_during_an_upgrade`). Accepting its conflict caused [false conflicts](new-false-conflict-during-upgrade.md).
- Only upserts are probed. If an earlier item of the bulk recreates a deleted row, the dry run underestimates its version, so an update that then gets 409 maps its field (`known_issue_refused_update_of_a_recreated_row_maps_no_field_during_an_upgrade`). No fix was attempted.

**Cost.** During an upgrade, one more commit for a request whose upsert of a missing row has an external version and an unmapped field.
