# A value that was never written decided a new field's type

**Found by** the catalog, clients and engine audits. After an update that got 404 with `price: 5`, or a script with `flag ? 0.25 : 0`, the field was a
`long`, and 9.99 was not above 9.5.

**Cause.** Fields are mapped before a write is logged, and apply decides what an update writes. The gateway mapped the `doc`, the `upsert` and every branch.

**Fix.** An update with an unmapped value now makes the gateway read its row and evaluate the batch's items on a copy (`write/dry_run.rs`). Only what that
writes is mapped. An unused document with unmapped values is left out of the logged operation, which then fails if the row has appeared or gone, and
apply already refuses a script's unmapped result. So a race never stores an unindexed value. `_update` repeats such an item; a bulk cannot without
committing twice, and answers 429, or 409 where a repetition would reorder a key. No format changes.

**Rejected.** Refusing an update whose candidate types disagree would refuse ordinary scripts, and would not help after a 404.

**Later fixes.** An update whose condition an earlier item of its bulk had broken still mapped its values. It is now logged with only its condition, and the dry run
detects a `noop`. An unused `doc` or `upsert` that does not fit the mapping, also one that a later item has made unfit, got 400; it is now left out too, as
OpenSearch 3.5 ignores it. That costs a read for such an item. A write that is refused after its fields were mapped leaves them, as in OpenSearch.

**Tests.** `only_a_written_value_maps_a_field` failed before the fix. `new_fields.rs` of the API tests covers the races, and the differential test has three cases.

**Cost.** One read and one more parse for each request with such an update, for as long as the field stays unmapped. Not measured.
