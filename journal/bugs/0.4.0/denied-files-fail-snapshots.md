# Files that a repository refuses to return failed every later snapshot

- **Found by:** the tester of the fixes, in the code.
- **Symptom:** GETs of an earlier snapshot's files got 403, as for archived objects. No later snapshot of that index succeeded.
- **Cause:** [the verification of a reused file](snapshot-reuses-lost-file.md) failed the attempt when its GET timed out, so that fix had caused it.
- **Fix:** a copy that cannot be read for any reason is not reused. A 401 or 403 ends that read after a second instead of 20 s.
- **Test:** `test_snapshot_copies_the_files_again_that_the_repository_denies` in `tests/known_issues/test_damaged_repository.py` failed before the fix.
- **Cost:** an outage of the repository during the verification makes a snapshot copy up to four files again per attempt.
