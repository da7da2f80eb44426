# During an upgrade, a valid upsert got a version conflict

**Found by** the bulks audit, with one node of `dd3df4c`. A concurrent write kept a bulk's script with external version 100 from deleting a row. The next item, an upsert with version 50 and a new field,
got a conflict with version 2 in 12 of 12 attempts. No release has the bug.

**Cause.** After a [fix](new-refused-upsert-maps-field-during-upgrade.md), an upsert that was predicted to conflict with a delete accepted any conflict, also if that delete was only predicted.

**Fix.** It does so only if the read has found the remembered delete. Otherwise the reported version must prove the conflict, or the item gets 429.
Accepting each conflict without a version was rejected, because a concurrent delete with a lower version gives the same result.

**Test.** `upsert_after_a_prevented_delete_can_be_repeated_during_an_upgrade` failed before the fix.

**Cost.** During an upgrade, such an upsert that does conflict with a delete of its own bulk gets 429 first.
