# Table file bytes per write

## Problem
Each 337-byte reference write caused about 1,700 bytes of table files, which are uploaded once and downloaded once. They cause most of the
queueing on the links of a cluster. The target is 800.

## Method
`write_mix --rows 7500000 --write-rate 31250 --scale-down 20 --seconds 600 --periods 4 --skip-training`, and the same with 15M rows, 62,500
writes/s and `--scale-down 40`. The vocabulary now shrinks with the rows; before, the term dictionaries inflated scaled-down runs. Sizes are
deterministic, but one merge of 1 GiB is 28 to 57 bytes per write of a period, so periods differ by that much. Jobs take no simulated time.
The old policy wrote 1,804 bytes at `--scale-down 2`, against 1,628 to 1,808 in the periods here.

## Bytes per write by family
7.5M rows and 64 MiB memtables, flush + merges, mean of seconds 600 to 3,000. Families merge independently, so a row is a change's own gain.

| Family | Before | After | Change |
|---|---|---|---|
| Notes | 159 + 313 | 160 + 45 | one dead-byte limit of 0.33 for all stored families |
| Vectors | 23 + 216 | 23 + 49 | the same |
| Text | 26 + 126 | 26 + 25 | the same |
| Row records | 80 + 136 | 50 + 17 | the same, and compression by the flush instead of a first merge |
| | | 41 + 15 | also compact group versions |
| Text index | 79 + 406 | 80 + 312 | merging by size ratio, and three small base files instead of two. 5.4 files instead of 5.0 |
| Category and price index | 9 + 77 | 9 + 48 | the same, and a dead fraction of 0.3 instead of 0.15. 4.0 files instead of 3.8 |
| Vector index | 1 + 38 | 1 + 30 | merging by size ratio. 3.6 files instead of 4.0 |
| **All** | **1,717** | **880** | |

## What it costs

| Rows | Memtables | Disk | Seconds 600-1,200 | Seconds 1,200-3,000 | File bytes per row, mean / max | Sources |
|---|---|---|---|---|---|---|
| 7.5M, before | 64 MiB | | 1,628 | 1,746 | 1,315 / 1,460 | 6.0 |
| 7.5M | 64 MiB | ample | 784 | 911 | 1,660 / 1,815 | 6.8 |
| 7.5M | 128 MiB | ample | 734 | 806 | 1,650 / 1,818 | 5.7 |
| 15M, before | 64 MiB | | 1,662 | 1,675 (to 1,800) | 1,326 / 1,388 | 8.0 |
| 15M | 128 MiB | 32 GiB | 767 | 820 | 1,655 / 1,743 | 7.9 |
| 15M, two seeds | 128 MiB | 24 GiB | 805, 774 | 876, 874 | 1,530 / 1,611 | 7.9 |
| 15M | 256 MiB | 24 GiB | 738 | 830 | 1,529 / 1,618 | 7.4 |

**With 128 MiB and enough disk, the target holds in the second half of 20 minutes, and is missed by 1 to 3% later**, once vectors are old enough to be rewritten.
A shard has about 600 files instead of 140, so the planner now samples a stored file again only after 1/16 of its family may have died.
Opening a shard took no measurably longer, but a node with an empty cache downloads a quarter more. Larger memtables make keyword queries
convert more postings, which was not measured here.

## The rules
- **One limit for all stored families.** If entries die at a constant rate, rewriting a file after `x` mean lifetimes writes `1 / (e^x - 1)`
  bytes per new byte. The cheapest division of the disk gives every file the same marginal cost, `lifetime × (e^x - 1 - x)`, so the file
  with the highest is next. Three tuned fractions are gone. At the old disk use (a limit of 0.12) the other changes together give 1,295 bytes.
- **The limit follows the free disk space**, from 0.33 above 2.75 GiB to 0.12 below 2 GiB, so an upgrade cannot fill a disk that was large
  enough. A merge of base files waits until twice its output is free, and stored families no longer wait for a large index merge, during
  whose upload flushes add over 1 GB. Only the owner's disk is consulted.
- **Index files merge when the largest has at most 0.8 times the bytes of the others**, and a merge of runs takes similar base files along.
  A count limit alone merged a growing file with each new one. The count limits remain for uneven sizes.

## What failed

| Text index, 7.5M rows, 64 MiB | Bytes per write | Sources |
|---|---|---|
| Size ratio with at most 2 / 3 / 4 / any number of small base files | 455 / 377 / 362 / 349 | 6.0 / 6.4 / 6.7 / 7.1 |
| 3 base files and a dead fraction of 0.2 instead of 0.15 | 343 | 6.3, with more dead postings per query. Not taken |
| In a model: runs that wait 90 s instead of 45 s | up to 5% fewer | the same; too close to the limit of 120 s |
| In a model: files of 2 GiB | 3 to 10% more | 0.6 to 2 fewer; the output does not fit a tight disk |

- **Wrong guess:** that a better schedule would halve the text index's bytes. All schedules lie near one curve of bytes against sources, and
  that index is now 45% of the total. What remains is a smaller posting, or standbys that repeat merges.
- 64 small stored files instead of 128 cost 20 bytes per write.
- Compressed row records first took 62 bytes. FSST doubles random bytes and did little with the records' zero bytes, hence the compact form.
