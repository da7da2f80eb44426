# During an upgrade, a valid upsert gets 409 after a replayed write of a deleted row

**Closed in 0.3.0** by ee0b499b ("Evaluate rows in one place"), which ended its expected failure. The text below is from before that.

**Found by** the imports audit, with one node of `dd3df4c`, one new gateway and no concurrent request. After a delete with external version 5, a bulk had an `index` with version 4,
an update with version 6 whose `upsert` has a new field, and a patch with version 7. 7 of 12 upserts got 409 `concurrent_modification_exception` and created no row.
On `dd3df4c` and on a fully upgraded cluster, all got 201.

**Cause.** `request_row` [probes](new-refused-upsert-maps-field-during-upgrade.md) only the versions of upserts with an unmapped value. The dry run therefore takes the stale item as applied, and the update is sent `WithoutUpsert`.
For the same reason, `{"doc":{"a":1},"upsert":{"n":3}}` after a stale mapped upsert gets 201 and maps `a`, which it does not write.

**Open.** No fix was attempted, because no time remained to test one independently. `upsert_conditions` could include the external version of every item of a requested key.

**Test.** `known_issue_valid_upsert_after_a_stale_write_creates_its_row_during_an_upgrade` has a mock of the old owner, and the bulk without the stale item as its control. It covers the refusal, not the unused mapping.
