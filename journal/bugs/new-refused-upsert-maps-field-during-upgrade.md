# During an upgrade, an upsert that got 409 for a remembered delete mapped its field

**Found by** the fields tester, with one node of `dd3df4c` and one new node. After deletes with external version 5, 32 upserts with version 4 got 409, and 18 mapped their new field. With two new nodes, none did.

**Cause.** An owner of `dd3df4c` [reports no version of a remembered delete](new-update-refused-forever.md), so the dry run took the upsert for applied.
If the delete was in the same bulk, the missing version made the conflict look like a concurrent change, and the upsert got 429 instead of 409.

**Fix.** That owner does check a condition before it runs a script. Until the upgrade is complete, the gateway therefore sends a scripted upsert with the item's condition, whose script only sets `ctx.op = 'noop'`.
A conflict gives a lower bound for the version. An upsert that is predicted to conflict with a delete accepts a conflict without a version.
Treating each missing row as a conflict was rejected, because it would refuse valid upserts.

**Test.** `upsert_below_a_remembered_delete_maps_no_field_during_an_upgrade` failed before the fix; it has a mock of that owner. With real nodes of both releases, 17 of 32 refused upserts mapped their field
before and none afterward, in each of six forms of upsert. Valid upserts still mapped theirs, and the probes created no row.

**Cost.** During an upgrade, one more commit for a request whose upsert of a missing row has an external version and an unmapped field.
