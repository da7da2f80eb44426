# `inspect` skipped the snapshots of a deleted or split index

- **Found by:** the upgrade tester.
- **Symptom:** `no problem found` after the loss of a snapshot's table files and checkpoint. The restore then stayed red.
- **Cause:** `inspect_catalog` listed only visible indexes.
- **Fix:** it also lists each deleted or split index with a pin or a window, and verifies its manifests, checkpoints, table files and history (`inspect/retired.rs`). A problem counts only if the catalog still retains the object afterward.
- **Tests:** `each_object_that_a_retired_index_retains_is_verified`, and `test_inspect_checks_the_snapshot_of_a_deleted_index` in `tests/known_issues`.
- **Cost:** `inspect` downloads those objects too. It still does not read a repository in another bucket.
