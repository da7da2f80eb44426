# Queries read altered cache bytes, and changes by query and exports made them permanent

**Found by** the engine audit, which extended a documented issue. After one flipped bit in one node's cache file, `_update_by_query` stored 37.5 instead of 77.5 on all replicas, and an export had it too.
After a flipped bit in a posting, `_delete_by_query` deleted a row that did not match.

**Cause.** Queries read mapped files and verified nothing. A change by query turns a query's answer into a write.

**Fix.** Verifying a mapped page once is unsound, because the kernel reads it again after an eviction. So each byte is either out of the disk's reach or verified when it is used:

| File | Protection |
|---|---|
| Any that fits into memory, indexes first | It is copied into anonymous memory when it is opened, and the copy is verified with the manifest's CRC-32. `mremap` puts the copy at the mapping's address, so no reader changes, and puts the file back when the heap needs the memory |
| Sources and vectors without a copy | Each read verifies the payload's checksum, as patches did |
| Indexes without a copy, and the row ids of vectors | Opening the file computes a checksum per KiB, and then verifies the whole file. Each search, the marking of removed text entries and the merge planner verify a block before they first use it, and again at their end |
| Row records and quantizers | Verified after they have been loaded |

A mismatch invalidates every snapshot of the replica, which is opened again. A search is repeated; a change by query or an export fails.
The flag also reaches pinned snapshots, which the scrubber's reopening left with the altered file. Truncating a copied file no longer raises SIGBUS.

**Options that were not built.** A private file mapping whose pages are written once: truncating the file discards those pages. Copies on the heap: they cannot be released while a snapshot reads them, so a growing heap would end in the out-of-memory killer.
Always copying the indexes: nodes whose indexes exceed their memory would stop working. Verifying a block only before its use misses a change during the search, and only afterward lets decoders run on altered bytes.

**The first attempt** had no block checksums. Scrolls and changes by query verified whole indexes, and plain searches still returned wrong hits.

**The scrubber skips files that only a pinned snapshot has.** That let a point in time return wrong hits for as long as it lived. No answer depends on the scrubber now, so it is unchanged.

**Later finds.** The payload checksum [missed pairs of flipped bits](new-two-bits-pass-payload-checksum.md) and [a change after its verification](new-payload-changes-after-verification.md), and a [released copy](new-released-copy-is-unverified.md) was read unverified.

**Tests.** `altered_source_reaches_no_answer_export_or_update_by_query`, `altered_vector_is_not_scored`, `altered_posting_deletes_no_row` and
`search_is_unaffected_by_an_altered_or_truncated_file_that_fits_into_memory` failed before the fix. The two older tests of flipped bits now run with `--memory-mib=1`, because a node with copies never sees the flip.
`search_does_not_read_an_altered_index_beyond_memory` and `point_in_time_does_not_read_an_altered_file_that_a_merge_has_replaced` failed before the block checksums.
`search_is_correct_or_fails_after_a_flipped_bit_at_any_offset` runs 70 searches after a flip at every 211th byte of each kind of index, and fails with the verification turned off.

A node with `--memory-mib=1` under searches and writes had 420 random cache files overwritten in part or truncated, in two runs of 100 s. It stayed up, and all 5,700 answers were right. Before, it gave 4 wrong answers and ended with SIGBUS within 36 such faults.

**Cost.** Table files now count as anonymous memory, up to half of the available memory, or three quarters for indexes. Opening a file takes one more copy and checksum.
Block checksums take 1/256 of the size of the indexes in memory, and one more pass over each index when it is opened. A file without a copy is then also read once more completely, which lengthens a start beyond memory (not timed).

`freshdex demo --duration 25s` on 32 otherwise idle AMD EPYC cores, alternately, with all files copied. This precedes the block checksums.

| | Before | After |
|---|---|---|
| CPU per write, µs | 51.3, 52.5, 52.0 | 50.9, 55.5, 52.7 |
| CPU per keyword search, µs | 151, 153, 152 | 142, 168, 152 |
| CPU per vector search, µs | 564, 589, 599 | 555, 619, 589 |
| Resident memory of the largest node, GiB | 1.68, 1.67, 1.71 | 1.68, 1.66, 1.67 |
| Of that anonymous, with the copies | 1.30, 1.30, 1.33 | 1.64, 1.60, 1.63 |

The block checksums, as a node's CPU time per search in ms: 400,000 rows with uniformly random vectors of 16 dimensions, three alternating runs on a heavily loaded machine.
`--memory-mib=1` prevented the copies. Only `knn` without copies differs by more than the noise, and was not profiled.

| Search | Copied, before | Copied, after | Not copied, before | Not copied, after |
|---|---|---|---|---|
| Rare terms | 1.6-2.3 | 1.6-1.9 | 3.3-3.9 | 3.4-3.8 |
| Common terms | 1.9-2.6 | 1.8-2.2 | 3.6-4.0 | 4.1 |
| Sorted filter | 1.9-2.5 | 2.0-2.4 | 3.3-4.2 | 3.5-3.9 |
| `knn` | 2.9-3.2 | 2.9-3.6 | 3.9-5.5 | 15-17 |
| Exact vector scan | 25-31 | 19-22 | 26-53 | 34-63 |
