# A flipped row id in a file of vectors made a change by query delete another row

**Found by** the store tester. An exact `knn_score` with `max_docs` read a cache file that had no copy in memory.

**Cause.** A payload's checksum omits its row id, and the verification of whole files skipped files of payloads.

**Fix.** A scan of vectors marks their files as used, so scrolls and changes by query verify them.

**Tests.** `altered_row_id_of_a_vector_deletes_no_row` failed before the fix.

**Cost and remainder.** Such a scan reads uncopied vectors twice (not timed). A plain search can still miss the row, as with any altered index that has no copy.
