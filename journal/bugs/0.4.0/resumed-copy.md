# A resumed snapshot reported SUCCESS with a corrupt chunk

- **Found by:** the tester of the fixes to logs and backups.
- **Symptom:** The first chunk of a table file was corrupt in the cluster's store when a snapshot started, and was then repaired. The coordinator was killed after the next attempt had stored the file's last chunk, but not its first. The snapshot ended as `SUCCESS`, and its restore got 500. It broke SNAP-8 and SNAP-9.
- **Cause:** `Copier::copy_file` stores every chunk but the last before it has verified the file, and its PUTs are concurrent. A later attempt accepted the chunks by their sizes. The [earlier fix](snapshot-reuses-lost-file.md) verified only the files of other snapshots.
- **Fix:** `copy_file` verifies the checksum of an existing copy, and otherwise copies the file again. A snapshot and a restore both use it.
- **Tests:** `tests/known_issues/test_resumed_copy.py`, for a snapshot and for a restore. Without the fix, the restored index was not green after 120 s.
- **Cost:** a snapshot that resumes on another coordinator or after a restart, and each repeated attempt of a restore, downloads the files that were already copied.
- **Remained:** [a late PUT of the corrupt chunk](late-corrupt-chunk.md). Since that fix no corrupt chunk is uploaded, so the snapshot's test corrupts the stored one itself.
