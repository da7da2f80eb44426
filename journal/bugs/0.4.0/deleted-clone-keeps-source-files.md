# With many shards, a deleted clone kept its source's purged values

- **Found by:** the snapshots tester.
- **Symptom:** with 400 other shards, a purged value stayed in the idle source's table file 150 s after the clone's deletion.
- **Cause:** a pass that kept files for a dependent counted as complete, and no change of the dependent started another one.
- **Fix:** a pass that may have kept a dependent's files is repeated after a minute, and one that could not read a checkpoint or a dependent's manifest after 16 s.
- **Test:** `idle_source_deletes_the_files_of_its_deleted_clone`.
- **Cost:** one pass a minute for each shard that has a dependent and keeps replaced files.
