# A restore to the start of a history stayed red for an index from a cluster whose clock was ahead

- **Found by:** the operator tester.
- **Symptom:** the restore never returned, and the new index had "no restore point".
- **Cause:** the window of the restored index started at the new cluster's clock, below the timestamps that it inherited.
- **Fix:** the coordinator raises its clock above the snapshot's timestamps before it creates the index. The owners did that anyway when they opened it.
- **Test:** `test_restore_ends_for_an_index_from_a_cluster_whose_clock_was_ahead` in `tests/known_issues/test_restores.py`, which no longer accepts a 400.
- **Cost:** none. It needs cluster version 5.
