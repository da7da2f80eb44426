# An index that was deleted during a split could not be restored to a later time

**Found by** the tester of the backup fixes. A restore to 3 s after the deletion got a 400, "outside the history". The record of reused names had introduced this; 0.3.0 does not have it.

**Cause.** The deletion removed the source first, which ended its window. The deletion of the hidden successor then recorded that another index had taken the name.

**Fix.** The hidden index of a split is deleted first, in every phase. So the index that has the name is always the last one to end its window.

**Test.** `index_deleted_during_a_split_is_restored_with_its_last_state`, with a deletion at 12 points of the split.

**Cost.** None.
