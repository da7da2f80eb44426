# A valid update got a version conflict when its row changed before a new field (partly open)

**Found by** two audits, with concurrent bulks under `dynamic: true`. Clients repeat a 429, but drop or ignore a version conflict.

| Trigger | Items with 409 before | After |
|---|---|---|
| Several scripts per row, whose branch first adds a field | 92 of 600 | 0 |
| An update with an unmapped field and a mapped update of one row, which another client creates meanwhile | 54 of 60 first items | Open, with another error type |

**Cause.** The gateway reads the row to learn which fields to map, and the item is refused if the row then changes. The refusal was a 409 whenever a later item had the same key, because a repetition would reorder them.

**Fix.**

- The item gets 429 if all later items of its key get 429 too.
- The remaining 409 has the type `concurrent_modification_exception`, so that it differs from a replayed write.

**Tests.** `bulk_item_of_a_changed_row_writes_no_unmapped_value_and_can_be_repeated` expected the needless 409, and now expects 429.
`bulk_item_of_a_changed_row_gets_409_if_a_later_item_of_its_key_is_decided` checks the order.

**Failed attempt.** For the second trigger, the later updates of a missing row were sent in a form that changes nothing, so that all got 429. That [refused mapped updates](new-guarded-update-conflicts.md)
and [repeated the read until a timeout](new-bulk-repeats-read.md). Both were worse than the 409, so it was reverted.

**Open.** The 409 remains if a later item of the key is applied or fails for another reason (`known_issue_unmapped_update_of_a_changed_row_gets_no_409_before_an_applied_item`,
`known_issue_unmapped_update_of_a_created_row_gets_no_409_before_a_mapped_update`).
Apply would have to refuse the key's later operations, which changes the meaning of the log and was not attempted. Mapping the fields in advance would bring back [wrong types](answer-02-unwritten-value-maps-field.md).

**Cost.** None.
