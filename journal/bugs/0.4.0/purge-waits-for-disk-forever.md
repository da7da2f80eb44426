# A purge waited silently unless twice its output was free

- **Found by** the availability tester. `_forcemerge?only_expunge_deletes=true` never answered, with green health and no warning.
- **Cause.** `fits_on_disk` dropped the job, and nothing reported that. The periodic purge and the rewrite of inherited files did the same.
- **Fix.** A purge needs space for one file's live bytes, and files are sized to the merge reserve. A larger file fails its job, which makes the shard yellow after 3 s and fails the request with 429 after 10 s. That also cancels the forced goal, so standbys get checkpoints again.
- **Tests.** `reclamation::disk_space::purge_of_a_file_that_exceeds_the_free_space_fails_with_the_reason` and `reclamation_and_purge_take_as_many_files_as_fit`.
- **Not fixed.** A file from an earlier release or a larger disk that exceeds the free space keeps its deleted rows until there is space. Purging it in memory would make the shard red at each purge interval.
