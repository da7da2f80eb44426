# `_cat/recovery` listed nothing while a restore copied files

- **Found by:** a [lead](backup-leads.md) about snapshots.
- **Cause:** a replica had a progress only while it opened its table, which follows the copy from the repository.
- **Fix:** the copy counts its chunks in the same table of fetches, as the stage `files`. The replay of a history is the stage `load`, without sizes. No message has changed.
- **Test:** `test_restore_progress.py` failed before the fix. It does not cover the replay.
- **Cost:** none. The bytes start again at 0 when the shard downloads the copied files.
