# A corrupt table file that a snapshot found raised no alert

- **Found by:** the operator's tools tester.
- **Symptom:** one bit of a table file is inverted in the cluster's store, while the only replica has the intact file in its cache. A snapshot into another bucket reads that file for two minutes, and then fails with "is corrupt: its checksum is wrong". Health stays green without a reason, and `freshdex_corrupt_objects_total` stays 0, so `FreshdexCorruptObject` does not fire. That alert means "an object in the store fails its checksum", and tells the operator to export the index while a replica still serves it (docs/monitoring.md). A standby that was added afterward could not open the shard. If a node without a cache reads the same file, the counter rises. 0.3.0 has it too.
- **Cause:** `Copier::read_file` in `replica/storage/repository/copier.rs` creates its error itself, and counts nothing. `repeat_job` keeps the error only for the snapshot's `reason`. By the code, a corrupt file in a repository is not counted either, neither by a restore nor by `has_intact_copy`.
- **Fix:** the copier reports a wrong checksum through the function that counts all other corrupt objects, in the cluster's store and in a repository.
- **Test:** `test_corrupt_file_alert.py`.
- **Cost:** none. Health stays green, because the shard's replicas are intact.
