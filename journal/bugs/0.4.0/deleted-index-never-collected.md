# A retained deleted index stopped the collection of later ones

**Found by** the snapshots tester. Beside a snapshot of a deleted index of 200 shards and a history of 40 s, another deleted index stayed in the store.

**Cause.** Each change of the catalog's `retention` cancelled the running pass, and the next one started at the lowest id again.

**Fix.** A pass finishes, and another follows with the newest state. The collection of a split index's ancestors had the same mistake.

**Test.** `advancing_history_does_not_restart_the_collection_of_deleted_indexes`.

**Cost.** A deleted index waits for the running pass.
