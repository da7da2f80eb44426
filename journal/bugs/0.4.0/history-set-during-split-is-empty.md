# A history that was acknowledged late in a split had no restore point

**Found by** the tester of the backup fixes. `history_retention` was acknowledged in the `Closed` phase, and the index was deleted before the switch. Its restore failed with "has no restore point".

**Cause.** A window started once every owner knew it. But only a later flush adds the first restore point, and the parents had committed their last one.

**Fix.** A window starts only while its index is not closed. Otherwise the successor's window starts after the switch, and the reply waits for that.

**Test.** `history_set_during_a_split_covers_a_later_deletion`, with the seeded defect `history-starts-on-closed-index`.

**Cost.** The setting waits for the switch of a split in its last step. It needs an upgraded coordinator.
