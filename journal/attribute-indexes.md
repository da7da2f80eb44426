# Which attributes get an ordered index

## Problem
A filter or a sort on any attribute must have a reasonable plan, but 70% of the writes change three numbers (`price`,
`stock`, `updated_at`), and each index on them is paid for by every such write.

## Measurements
`write_mix --mix price --rows 1000000 --skip-training --sort-fields ...`, thread CPU time on a shared, loaded VM.
Rows of one group ran at the same time; the two groups are not comparable with each other.

| Indexes that a price patch updates | Apply, µs | Total, µs | Write amplification | File bytes per row |
|---|---|---|---|---|
| none | 0.78, 0.72 | 1.98, 1.82 | 2.88 | 1,702 |
| (category, price) | 0.91, 0.88 | 2.10, 2.11 | 3.09 | 1,707 |
| | | | | |
| (category, price) | 1.09 | 2.46 | 3.09 | 1,707 |
| price, stock and updated_at, one each | 1.37, 1.30 | 3.17, 2.99 | 3.64 | 1,812 |

One index costs a write that changes it 0.2-0.3 µs and about 0.25x write amplification.

| Read, 7.5M rows, snapshot 50 ms old | Time |
|---|---|
| Cheapest 20 of a category and a price range, from the index | 8 µs |
| All 37 rows of a seller, from the index | 6 µs |
| Range predicate over a 32-bit / 64-bit column | 5.5 / 7.4 ms |
| Reading every cell of a 32-bit / 64-bit column | 10.1 / 6.6 ms |

## Choice
- **Keywords always get an index.** They rarely change, so the two in the reference mapping add 0.02 µs per write.
- **Numbers and dates get one only if the mapping has no `index.sort.field`.** A mapping that names its access path keeps
  patches cheap, and its other numbers are scanned at about 1 ns per row. Indexing all three in the reference mapping would
  add an estimated 0.6 µs per write and 0.7x write amplification, which would exceed the limit of 8x.
- Booleans are scanned, and so are all fields after the first 32 indexes, because each index adds a file to every flush.

A keyword is its 63-bit hash in an index key. Dictionary ids differ between replicas, and strings would make entries
variable in width. The cost: these indexes serve equality only. Matches were first confirmed on the
column. Now the dictionary records whether two of its values ever had one hash, and only then is the column read. The test
has a real collision, found by inverting XXH3 for 8-byte inputs.

The memtable is a 128-entry unsorted tail and a few sorted arrays, the same arrays as in files. The 0.15 µs that an
insertion adds to apply includes all its merges. Earlier prototypes measured 0.7 µs for a skip list and 0.2 µs for a
single-threaded B-tree; neither was built here.

## Block bounds
Per-block minima and maxima were first rejected on paper. Maintained by the writer, they loosen under random price
changes until they prune nothing, tightening them must wait for the oldest snapshot, and they add a cache line per changed
attribute to apply, which is close to the cost of a real index.

All three objections assume that the writer maintains them. `directory/bounds.rs` lets readers do it. The directory
already has each block's last change version, so a sort summarizes exactly the blocks that changed since the last sort,
from its own snapshot. Writes pay nothing, and a column that is never sorted has no bounds; otherwise they take 16 to 32
bytes per 64 rows. For keys, the bounds are the rows with the lowest and the highest key. The gains are in
[query-plans.md](query-plans.md).

They help only if sorts are more frequent than changes of a block. With rare sorts under heavy writes, each one reads
the column once more, as before; that case was not measured. Range filters do not use them, because a scan that ends
early would pay for summaries that it does not need.

## Fence keys (not kept)
One in-memory key per 64 entries of a file should have halved the cold cache lines of a search. On the keyword prefix, with
hundreds of searches per query, the searches' share of the node's profile was, in three local alternating runs:

| | Share, % |
|---|---|
| Lockstep searches | 44, 40, 43 |
| With a prefetch of each next probe (kept) | 37, 34, 38 |
| With fence keys too | 34, 32, 34 |

Fence keys alone changed nothing (521 and 507 µs): the searches waited for loads that did not overlap, not for more lines.
About 4% of one query shape does not repay the memory and a pass over every file when it is opened.
