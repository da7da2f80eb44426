# A store that 0.1.0 opens stayed red after the upgrade

**Found by** the operator audit. Under 0.1.0 one node's PUTs failed while an index was created. After the upgrade, the shard was red for a manifest that had never existed.

**Cause.** The state of version 1 does not record which shards have a manifest. To detect a directory that was lost before the upgrade, the conversion assumed one for every epoch above 1, and for epoch 1 after a second.

**Fix.** The conversion now lists the store. If any shard of an index has objects, it assumes nothing: an index takes a write only once all its shards have had owners, so a client's batch or a flush in one shard proves the manifests of all.
An index without any object counts as lost only if each shard's current owner had over a second, or if each has changed its owner and a later index has objects.

**What remains.** An index of which no shard could write a manifest for over a second, until 0.1.0 was stopped, leaves exactly the store of an index whose directory was lost. It stays red, because opening it empty would hide that loss.
It never had a row, so deleting it and creating it again loses nothing.

**Test.** `index_whose_creation_was_interrupted_before_the_upgrade_opens` failed before the fix. `objects_that_were_lost_before_the_upgrade_are_named` now also removes one of two shards.

**Cost.** One LIST while the state has version 1.

**Undone.** This fix [opened a lost shard empty](new-upgrade-opens-lost-shard.md), so the bug is open again, and its test is now `known_issue_index_whose_creation_was_interrupted_before_the_upgrade_is_red`.

**No fix is possible.** A second attempt ran release 0.1.0 twice, with two nodes and an index of two shards, and killed it 3 s later.

| Run | Objects below `indexes/0/` |
|---|---|
| The PUTs of shard 0's owner fail | `1/manifest` |
| A write to shard 0 is acknowledged | `1/manifest`, `0/manifest`, one segment of shard 0 |

Once the second run loses the directory of shard 0, both have the same objects. `1/manifest` has the same bytes. `cluster/state` has revision 5 and epochs of 1 in both, and differs only in ids, addresses, times and the renewal count. The caches are empty.
The sibling's empty log proves nothing, because a write that touches one shard leaves no trace in another. Any rule therefore opens both stores or neither, and opening the second loses an acknowledged row silently.
The first index has no rows, so creating it again loses nothing.
