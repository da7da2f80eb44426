# During an upgrade, an upsert that gets 409 for a remembered delete maps its field (open)

**Found by** the fields tester, with one node of `dd3df4c` and one new node. After deletes with external version 5, 32 upserts with version 4 got 409, and 18 mapped their new field. With two new nodes, none did.

**Cause.** An owner of `dd3df4c` [reports no version of a remembered delete](new-update-refused-forever.md), so the dry run takes the upsert for applied.

**Why it remains.** The gateway must map a field before the write, and the released owner's answer cannot change. Treating each missing row as a conflict would refuse valid upserts until the upgrade ends. No fix was attempted.

**Test.** `known_issue_upsert_below_a_remembered_delete_maps_no_field_during_an_upgrade` is the expected failure, with a mock of that owner.
