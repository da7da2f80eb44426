# Merge policy

The current rules and limits are in [file-bytes](file-bytes.md).

## Problem
Every write must be in the base within about 60 s, queries want few sources per index, and the store allows 8 bytes
written per byte ingested. Half of the keys are uniform over 7.5M rows, so each minute kills a few entries in every file.

## Structure
Each field group and each index has its own files, so price churn rewrites no text or vectors. Runs that are 45 s old
become one new base file. Files merge when a tier has too many, choosing the adjacent files with the lowest ratio of the
largest input to the total. A base file is rewritten when a sample of 256 entries shows that enough of it is dead.
Stored groups are found by version, so their file count costs a read almost nothing and their limits are loose.

A merge holds no snapshot. It keeps an entry if the row's newest stamp names it; for a row that changed after the flushed
version it keeps the newest entry among its inputs. So a merge never waits for a flush or delays the freeing of undo
records. Keeping all entries of such rows, the first idea, would have let the entries of hot keys accumulate forever.

## Measurements
`write_mix --rows 7500000 --scale-down 10 --seconds 600 --skip-training`: rows, rate and size limits divided by 10, on a
simulated clock. Amplification includes the WAL and is relative to the encoded operations (311 bytes), which are smaller
than the JSON. Scaling down inflates the text index, whose dictionary does not shrink. CPU times are from a heavily loaded
VM and are comparable only within this table. One run each.

| Index runs / base files | Dead fraction of stored files | Write amplification | Sources, mean / max | File bytes per row | CPU, µs per write |
|---|---|---|---|---|---|
| 1 / 1 (nearly leveled) | 0.10 | 16.06 | 4.8 / 5 | 1,691 | 26.6 |
| 2 / 2 | 0.25 | 8.32 | 5.9 / 7 | 1,831 | 18.5 |
| **3 / 2** | **0.35** | **6.73** | **6.5 / 8** | **1,931** | **16.0** |
| 3 / 3 | 0.50 | 5.94 | 6.9 / 9 | 2,036 | 16.3 |
| 16 / 8 (tiered) | 0.65 | 4.66 | 16.0 / 26 | 2,176 | 11.9 |

Sources include the memtable. The merge lag peaked at 45 s everywhere, with jobs taking no simulated time.

Short runs understate both costs, because vectors and text have not yet reached their dead fraction:

| Run, with 3 / 2 | Dead fraction | Write amplification | File bytes per row |
|---|---|---|---|
| 7.5M rows unscaled, seconds 240-480 | 0.35 | 6.08 | 1,832 |
| scaled down by 20, seconds 2,400-4,800 | 0.35 | 7.45 | 1,931 |
| the same, another seed | 0.50 | 6.78 | 2,090 |

## Choice
3 / 2 with 0.35 is the measured policy with the fewest sources and bytes per row that stays below 8x. Tiering saves a
quarter of the CPU, but each query would read 2.5 times as many sources. All are settings of `ShardOptions`.

## Missed
15M rows take about 28 GB of files plus 4 GB of heap, above the target of 24 GiB. No policy closes that gap: even the
nearly leveled one needs 1,691 bytes per row. Row records are read only by merges and at open, so their pages can be
evicted. The remainder needs compression and lower dead fractions for large groups: see [footprint](footprint.md).

## Fewer bytes at the full peak

Flush and merge output was over half of a node's network traffic, and two shards with a merge's output nearly filled a 24 GB disk.
Three rules changed:

- **The limit on dead bytes is a family's.** With a limit per file, files that were loaded together came due together. Now the file with the
  highest dead fraction is rewritten when the family exceeds its limit, which brings the family below it again. Files reach about twice the
  family's fraction, so the limits fell from 0.35 / 0.15 / 0.06 / 0.25 to 0.2 / 0.1 / 0.05 / 0.15 (other groups / text / vectors / indexes).
- **Stored runs enter the base without a rewrite** if they have few dead bytes, because a lookup reads one file however many there are.
  A family may have 32 small base files instead of 12. Index runs and row records are still merged.
- **Rewrites of base files share 512 MiB**, and a larger one runs alone. Before, three could run at once.

`write_mix --rows 7500000 --write-rate 31250 --scale-down 10 --seconds 900 --skip-training`, now with the load generator's note lengths.
Sizes are deterministic. Jobs run one at a time there, so the third rule has no effect on this table.

| Policy | Bytes that jobs write per write | File bytes per row, mean / max | Largest output per row | Sources, mean / max |
|---|---|---|---|---|
| Before | 2,052 | 1,363 / 1,511 | 130 | 6.3 / 8 |
| Limits 0.15 / 0.07 / 0.03 / 0.1 | 2,351 | 1,332 / 1,491 | 129 | 6.3 / 8 |
| **Limits 0.2 / 0.1 / 0.05 / 0.15** | **1,845** | **1,378 / 1,523** | **140** | **6.1 / 8** |
| Limits 0.25 / 0.15 / 0.08 / 0.2 | 1,581 | 1,430 / 1,584 | 130 | 6.3 / 8 |
| The chosen limits, and index files of at most 512 MiB instead of 1 GiB | 1,741 | 1,401 / 1,491 | 66 | 8.7 / 10 |

The choice writes 10% fewer bytes for 1% more disk. Halving the largest output costs a keyword query 2.6 more sources, so the
limit stays at 1 GiB; the queries' CPU time was not measured. Single changes, from an intermediate version at 1,906 bytes per write:

| Change | Bytes per write | Kept |
|---|---|---|
| 12 or 64 small base files of a stored group instead of 32 | 1,963 or 1,882 | no |
| Neighbors join a rewrite at 0.9 instead of 0.7 of its dead fraction | 1,886 | no |
| Three small base files of an index instead of two | 1,834, with 6.8 sources | no |

Counting only the base in a family's bytes made price patches on 1M rows write 561 instead of 489 bytes: the runs were several times the
base, whose rewrites freed almost nothing. The runs count now.

**Wrong guess:** that the first two rules would save a third of the bytes. Between the rows of the table, the old policy's disk space costs
about 2,000 bytes per write with the new rules too. Runs of notes are 18% dead when they enter the base, so what the base merge no longer
reclaims, a later rewrite does. Each byte per row that a limit saves costs 5 to 11 bytes per write, so the disk's size sets the traffic.

Not built:
- **Compacting only the local copies**, while the store keeps files until most of them is dead. Rewrites of stored groups are over 40% of the
  bytes. But an empty machine would download the dead bytes too, and it already misses its two minutes.
- **Standbys that repeat a merge** from a bitmap instead of downloading its output. It would not reduce uploads, which the WAL competes with.
