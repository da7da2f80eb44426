# A split after a cancelled one lost acknowledged writes

- **Found by:** the fixer of [the memory of takeovers](takeover-exhausts-memory.md), in 2 of 900 seeds of a simulation that was patched to leave many owners without a table.
- **Symptom:** a closed split [is cancelled](lost-table-blocks-split.md), and the index is split again under writes. The children of each parent that had stayed open lack its last writes. No release has that cancellation.
- **Cause:** the open table kept the timestamp of the cancelled split's final freeze into its next epoch, so each later flush stored a terminal manifest of that epoch. A child started from it without waiting for the real final flush, and the parent committed no merge.
  [The first design](../../lost-table.md#during-a-split) had named that rule, and the code lacked it.
- **Fix:** a new owner clears its table's final freeze.
- **Test:** `table_file_that_is_lost_in_a_split_cancels_it` now writes during the second split. Without the fix, at least 6 of its 8 seeds lose a write or a part of one. It has a seeded defect. Nothing was run on real processes.
- **Cost:** none.
