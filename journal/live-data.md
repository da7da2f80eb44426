# Resource use that follows the live data

**Problem.** Three kinds of table cost far more than their rows: one whose rows have few of many fields, one whose few large rows were deleted, and
one that has shrunk. Nothing bounded how long a deleted value stayed in the store.

All figures are single runs of one node with two shards, on a shared machine. Heap is the process's anonymous memory after it has been idle.

## Sparse fields
200,000 rows with 5 fields each. CPU is that of the whole node per inserted / replaced row.

| Mapping | Heap, MiB | Files, MiB | CPU, µs |
|---|---|---|---|
| 10 keywords | 195 | 19.6 | 11 / 6 |
| 1,000 keywords | 285 | 8.1 | 14 / 15 |
| 1,000 keywords, first release | 1,644 | 206.5 | 102 / 86 |
| 10 texts with a keyword | 268 | 41.2 | 14 / 11 |
| 490 of those, declared | 415 | 35.1 | 25 / 40 |
| 490 of those, added dynamically | 374 | 33.6 | 25 / 42 |

| Option | Result |
|---|---|
| Allocate each block of a column at its first value | Rejected on paper: 5 of 1,000 fields touch 275 columns per block, which is 1.1 KB a row |
| Keep the later fields in one value per row | Rejected: a scan of a late field that every row has would follow a pointer per row |
| **A column's segment starts as bitmaps with packed words, and becomes dense at 1/32** | Chosen. It lies below the undo records, and a dense load has one branch as before |
| **Each row lists its populated columns beyond the first 16 attributes and 24 stamps** | Chosen, so that replacements, records and reads skip the others |
| **Find members by hash above 16** | Parsing fell from 10.1 to 0.9 µs per row |

Replacing rows with sparse *text* fields still costs four times as much. Each text field has its own memtable and files, and cleared cells cause rebuilds.

## Few large rows
The planner sampled every n-th entry, so it missed rare or periodic large ones, and it ignored changes of less than 1/16 of the entries for good. It now
samples by bytes or tokens, with jitter, and an estimate lasts 20 s at most.

| 5% of 40,000 rows deleted | Files, MiB |
|---|---|
| First release, also with `only_expunge_deletes` | 259 |
| After 30 s | 10.1 |
| After `only_expunge_deletes`, which took 0.7 s | 8.1 |
| The other rows in a new index | 8.1 |

The bytes that jobs write did not change: 808 and 813 per write against 810 and 804, in two seeds of the 15M-row run of [file-bytes](file-bytes.md). Files are 1.5% larger.

## A deadline
A merge cannot give one: it keeps the newest old entry of a row with an unflushed change, which a hot row always has. A purge reads the newest state
and waits for its flush. Its interval grows with the shard, so that it rewrites 256 KiB/s up to 10 GiB. A shard of the full peak is purged every 12 hours, which is at most
8 bytes per write (calculated). A fixed hour would cost up to 90.

A small value that a delta has replaced stays in its large group. Rewriting the group at the patch is what deltas avoid, and a merge sees one family only. So
the owner logs a pass that folds deltas. On three idle nodes, a deleted row left the files after 300 s, and such a value and the deleted key after 312 s.

## A table that shrinks
4M rows, of which every hundredth is kept, 200 s after the deletes:

| | Heap, MiB | Files, MiB | Keyword range, ms |
|---|---|---|---|
| First release | 1,699 | 84.5 | 70-104 |
| Expiry, moves and a rebuild | 696 | 4.2 | 1.5 |
| Also: idle pool threads give up their free pages | 202 | 3.9 | 1.7 |
| The same rows in a new index | 97 | 3.0 | 1.8 |

The heap is 2.1 times that of a new index, against a goal of 2.

| Option | Result |
|---|---|
| Make columns sparse again | Rejected on paper: no gain if a tenth of the rows remain, and none for scans or dictionaries |
| Map stored row ids to dense local ones | Rejected: one more cache miss in every liveness check |
| Write rows again through the ordinary path | Rejected: it changes `_seq_no`, and would index old values with newer semantics |
| **Log moves that copy cells and payloads, then let each replica copy its directory in the background** | Chosen. No structure needs code to shrink |

A copy forgets when entries were removed, so a merge would drop them before their removal is flushed, and a flush would omit the records of freed
ids. Merges therefore wait for the flush of the rebuild, and a free record counts as live while its id has no version. Removing either rule fails the random histories.

**Wrong guess:** that huge pages kept the remaining memory resident. Without them it was 458 MiB instead of 607. mimalloc leaves a freed block with the thread
that allocated it until that thread allocates again, and the apply threads of an idle index never do.
