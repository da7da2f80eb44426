# `export --skip-red-shards` saved nothing unless the damage was a missing table file (partly open)

**Partly fixed.**

- **Found by:** the upgrade tester.
- **Symptom:** with a corrupt table file, no manifest or lost segments in one shard, the export failed with `index [products] is recovering`.
- **Cause:** the export needed the index's read timestamp, which exists only once every shard has an owner.
- **Fix:** a corrupt table file takes the path of a missing one, once a download confirms that the store's copy is the corrupt one. Without a read timestamp, the export reads the shards that have a replica at the start of the coordinator's term. No write has been acknowledged after it, so that snapshot has every acknowledged write of those shards.
- **Tests:** `missing_objects/partial_export.rs`, and `test_export_skips_a_shard_with_a_corrupt_table_file` and `test_export_skips_a_shard_without_a_manifest` in `tests/known_issues`.
- **Cost:** a shard with a corrupt table file seals its log, as with a missing one. The export waits for half of `--query-timeout` before it omits a shard without an owner.

## Open

- If a shard has a repair marker, the other shards' takeovers wait, and the export fails (`test_export_skips_a_shard_with_a_repair_marker`).
- An intact shard with an undecided batch of a shard without a manifest or log serves nothing, and the export names it as missing. This follows a crash under load (`test_export_has_the_shards_with_an_undecided_batch`).

Both need a replay that seals nothing: each intact shard reports the timestamp before its first batch without an outcome, and all are pinned at the lowest one.
The export would have to record that timestamp, because it can lack the writes that were acknowledged after it. This was not attempted: it is a new role of a replica. Letting the other shards take over beside a marker is no alternative, because that seals logs whose lost segments the operator may still put back.
Counting a batch as committed if all intact participants have prepared it is wrong: the red shard may have refused it, and its commit timestamp is unknown.

A second reading of `take_over_shard` found no smaller fix, and no code was written. A shard serves only after `seal_epochs`, and a marker of another shard must stop it before that step. Exporting only the flushed state of the intact shards needs no seal, but silently lacks the acknowledged writes in their logs, at another timestamp for each shard.
