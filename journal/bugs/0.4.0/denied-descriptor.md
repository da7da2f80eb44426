# A descriptor that the repository refuses to return blocks all deletions (open)

- **Found by:** the tester of the fixes to backups.
- **Symptom:** GETs of an earlier snapshot's descriptor get 403 `InvalidObjectState`, as for an object that a lifecycle rule has archived. The deletion of another snapshot, which shares nothing with it, gets 504 after 20 s and frees nothing. Its objects were still there 170 s later, after the coordinator's repetitions. Each such descriptor also adds 20 s to every new snapshot: one of 100 rows took 61 s beside three. docs/snapshots.md names a 504 only for a lost descriptor in an index that 0.3.0 has written, and docs/deleted-data.md says that deleting a snapshot ends the retention of its rows. If only the earlier snapshot's table files are denied, the deletion succeeds. The test fails on 0.3.0 too.
- **Cause:** no fix has caused it, and the build before 67847b16 has the same deletion. That commit handles denied table files and lost descriptors, but not denied descriptors. A 403 ends as `DeadlineExceeded`, which `list_live_paths` excludes from its fallback to `writer_ids`. `visit_descriptors` reads them one after another, without `without_denial_retries`.
- **Test:** `test_deletion_frees_its_files_beside_a_denied_descriptor` in `test_open_denied_descriptor.py`. The same deletion passes beside denied table files.
