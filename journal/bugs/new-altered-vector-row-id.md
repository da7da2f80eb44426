# A flipped row id in a file of vectors made a change by query delete another row

**Found by** the store audit. An exact `knn_score` with `max_docs` read a cache file that had no copy in memory.

**Cause.** A payload's checksum omits its row id, and the verification of whole files skipped files of payloads.

**Fix.** At first, scrolls and changes by query verified the whole files of the vectors that they scanned, and a plain search could still miss the row. The row ids now have [block checksums](loss-16-altered-cache.md), whose entry has the cost.

**Tests.** `altered_row_id_of_a_vector_changes_no_hit_and_deletes_no_row` failed before the fix.
