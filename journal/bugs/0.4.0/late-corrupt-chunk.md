# A late PUT of a corrupt chunk gave a false `SUCCESS`

- **Found by:** the developer of [the previous fix](resumed-copy.md), in the code.
- **Symptom:** an attempt read a corrupt first chunk of a table file. The store applied its PUT after a later attempt had completed the snapshot, whose restore then got 500. It broke SNAP-8 and SNAP-9.
- **Cause:** a file has one checksum, so `Copier::copy_file` uploaded all chunks but the last before it could verify them.
- **Fix:** only verified bytes are uploaded. A file with several chunks is first read whole, which gives the checksum of each chunk. The copy then checks each chunk against that, so bytes that are altered between the passes are not uploaded either. Restores use the same code.
- **Rejected:** holding the file in memory, whose size has no bound. A path per attempt, which changes the repository's layout.
- **Tests:** `test_late_put_stores_no_corrupt_chunk` in `tests/known_issues/test_resumed_copy.py` failed before the fix. The test after it covers the second pass.
- **Cost:** a file above 8 MiB is downloaded twice by a snapshot and by a restore. Both downloads count toward the rate limit, so such files take twice as long where that limit binds.
