# Two new `copy_to` targets blocked a bulk under a dd3df4c coordinator

The scripts audit found this regression of 2347c05. During an upgrade, a document whose two new targets copied to each other made all items of its index wait 30 s for a 503.

**Cause.** The old coordinator resolves each `copy_to` as it adds the field. It dropped the document's fields and reported success, so the gateway repeated the change.

**Fix.** Below cluster version 3, an item gets 400 if one of its new fields copies to a later one, as on dd3df4c.

**Test.** `copy_to_a_later_new_field_fails_only_its_item_during_an_upgrade`.

**Cost.** Such a document is refused until all nodes are upgraded, even under a new coordinator.
