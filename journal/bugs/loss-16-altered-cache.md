# Queries read altered cache bytes, and changes by query and exports made them permanent

**Found by** the engine tester, who extended a documented issue. After one flipped bit in one node's cache file, `_update_by_query` stored 37.5 instead of 77.5 on all replicas, and an export had it too.
After a flipped bit in a posting, `_delete_by_query` deleted a row that did not match.

**Cause.** Queries read mapped files and verified nothing. A change by query turns a query's answer into a write.

**Fix.** Verifying a mapped page once is unsound, because the kernel reads it again after an eviction. So each byte is either out of the disk's reach or verified when it is used:

| File | Protection |
|---|---|
| Any that fits into memory, indexes first | It is copied into anonymous memory when it is opened, and the copy is verified with the manifest's CRC-32. `mremap` puts the copy at the mapping's address, so no reader changes, and puts the file back when the heap needs the memory |
| Sources and vectors without a copy | Each read verifies the payload's checksum, as patches did |
| Indexes without a copy | A scroll or a change by query verifies the whole files of the indexes that it has used, after it has selected its rows |
| Row records and quantizers | Verified after they have been loaded |

A mismatch invalidates every snapshot of the replica, which is opened again. A search is repeated; a change by query or an export fails.
The flag also reaches pinned snapshots, which the scrubber's reopening left with the altered file. Truncating a copied file no longer raises SIGBUS.

**Options that were not built.** A private file mapping whose pages are written once: truncating the file discards those pages. Copies on the heap: they cannot be released while a snapshot reads them, so a growing heap would end in the out-of-memory killer.
Always copying the indexes: nodes whose indexes exceed their memory would stop working. Checksums per block in the three index readers: that is the way to close the remainder, and was left for lack of time.

**What remains.**
- A plain search still reads an altered index that is not copied, until the scrubber passes. `known_issue_search_reads_altered_index_beyond_memory` shows it. An exact vector scan can likewise miss a row whose id was altered.
- A payload's checksum has 16 bits. It finds every single flipped bit, and misses other damage once in 65,521.

**Tests.** `altered_source_reaches_no_answer_export_or_update_by_query`, `altered_vector_is_not_scored`, `altered_posting_deletes_no_row` and
`search_is_unaffected_by_an_altered_or_truncated_file_that_fits_into_memory` failed before the fix. The two older tests of flipped bits now run with `--memory-mib=1`, because a node with copies never sees the flip.

**Cost.** Table files now count as anonymous memory, up to half of the available memory, or three quarters for indexes. Opening a file takes one more copy and checksum.
Where indexes are not copied, opening a scroll or a change by query reads those that it uses completely.

`freshdex demo --duration 25s` on 32 otherwise idle AMD EPYC cores, alternately, with all files copied. Reads of files without a copy were not timed.

| | Before | After |
|---|---|---|
| CPU per write, µs | 51.3, 52.5, 52.0 | 50.9, 55.5, 52.7 |
| CPU per keyword search, µs | 151, 153, 152 | 142, 168, 152 |
| CPU per vector search, µs | 564, 589, 599 | 555, 619, 589 |
| Resident memory of the largest node, GiB | 1.68, 1.67, 1.71 | 1.68, 1.66, 1.67 |
| Of that anonymous, with the copies | 1.30, 1.30, 1.33 | 1.64, 1.60, 1.63 |
