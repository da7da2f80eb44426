# During an upgrade, a stale upsert gets the wrong error type

**Closed in 0.3.0** by ee0b499b ("Evaluate rows in one place"), which ended its expected failure. The text below is from before that.

**Found by** the imports audit, with one node of `dd3df4c`, one new gateway and no concurrent request. A bulk had a delete with external version 5, an upsert with version 4 and a new field,
and a mapped upsert with version 6. 7 of 12 stale upserts got 409 `concurrent_modification_exception` instead of `version_conflict_engine_exception`.
The rows are correct, but a client that ignores replays by their error type reports a failure.

This is a regression: `dd3df4c` reports a version conflict, as does a mixed cluster with `6e2492a`. A fully upgraded cluster is not affected.

**Cause.** The old owner [reports version 0](new-refused-upsert-maps-field-during-upgrade.md) for the bulk's own delete, so `UpdateForm::is_outdated` takes the conflict for a concurrent change.
The later item turns the resulting 429 into an order conflict.

**Open.** No fix was attempted, because no time remained to test one independently. An earlier `delete` item whose external version is at least the upsert's `min_conflicting_version` could prove the conflict:
the key has at least that version afterward, whether the delete is applied or conflicts.

**Test.** `known_issue_stale_upsert_before_a_later_item_gets_a_version_conflict_during_an_upgrade` has a mock of the old owner.
