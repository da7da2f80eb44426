# A descriptor that the repository refuses to return blocks all deletions

- **Found by:** the tester of the fixes to backups.
- **Symptom:** GETs of an earlier snapshot's descriptor get 403 `InvalidObjectState`, as for an object that a lifecycle rule has archived. The deletion of another snapshot, which shares nothing with it, gets 504 after 20 s and frees nothing. Its objects were still there 170 s later, after the coordinator's repetitions. Each such descriptor also adds 20 s to every new snapshot: one of 100 rows took 61 s beside three. docs/snapshots.md names a 504 only for a lost descriptor in an index that 0.3.0 has written, and docs/deleted-data.md says that deleting a snapshot ends the retention of its rows. If only the earlier snapshot's table files are denied, the deletion succeeds. The test fails on 0.3.0 too.
- **Cause:** no fix has caused it, and the build before 67847b16 has the same deletion. That commit handles denied table files and lost descriptors, but not denied descriptors. A 403 ends as `DeadlineExceeded`, which `list_live_paths` excludes from its fallback to `writer_ids`. `visit_descriptors` reads them one after another, without `without_denial_retries`.
- **Fix:** a 401 or 403 ends the read of a descriptor after a second, and no longer as `DeadlineExceeded`. The descriptor then counts as [lost](lost-descriptor-blocks-deletions.md): a deletion keeps all that it can name, and a snapshot copies those files again. Four descriptors are read at once. An outage still fails the deletion, so that the coordinator repeats it.
- **Test:** `test_denied_descriptor.py` failed before the fix.
- **Cost:** each deletion and snapshot takes a second per four denied descriptors. After a transient denial of over a second, the shared files stay until the next deletion.
- **Remains:** as for a lost descriptor, an entry that 0.3.0 has written names no writers, so deletions get 504 until it is deleted.
