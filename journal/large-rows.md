# Patches of large rows

**Problem.** A patch rewrote the whole group of each member that it named. With 20 rows of 1 MB, one 484 KB bulk of 10,000 `{"views": n}`
patches appended 10 GB to the memtables of every replica, and of every replay. The relatives were a group of many small members, a
large sibling in a nested object, two text fields in the one text group, and thousands of values in the first field of the sort index.

| Option | Result |
|---|---|
| One family per member | Rejected: unmapped and nested members have no bound, and each family adds a file to every flush |
| Combining a batch's patches of one row | Not enough: 10,000 rows that are each patched once, or 10,000 batches, still copy 10 GB |
| Large values as separate entries that groups refer to | Rejected: liveness would need more than one stamp per row, and it does not help with many small members |
| A chain of deltas | Rejected: reads and `noop` would cost the chain's length, and merges would need another liveness rule |
| **One delta per row** | Chosen. It is an ordinary family with one stamp, so flushes, merges and snapshots are unchanged |

The delta is copied by each patch. A group is rewritten once the copies and its replaced values amount to half its size, so rewrites at most
triple what the delta has cost. Only groups above 2 KiB use it; the reference workload has none and pays one stamp read.

**Combining is still needed**, because a field is indexed as a whole. A row's versions must ascend with the batch, and its stamps may not
exceed its `_seq_no`, so a write at the end of the batch has no version. The first patch of a large row instead looks ahead, writes the
combined effect, and leaves the later ones only their results. That holds one row in memory at a time.

**What remains is bounded by refusal.** Backpressure does not stop batches that are already logged, and a budget per batch does not bound
many small ones. The budget is per memtable generation: freezes are logged, so it needs no stored state and all replicas agree.
Its accounting decides results, so it is part of the semantics version.

**The limit of the merged row** needs the row's size.

| Option | Result |
|---|---|
| A column with every row's size | Rejected: one more cache miss, undo cell and record field for every patch |
| Measuring on each patch | Rejected: it reads every group |
| **The size is in the delta's header** | Chosen. A row without a delta has a size bound that follows from the schema, and is measured only if that bound plus the patch could reach the limit |

The first version kept that size exact. Every patch of a large row then needed the old values, and a price patch of a 4 KB row took 5.0-5.9 µs
to apply. Now a row below half the limit stores an upper bound for its large members only, and patches of its other members take the
short path: 1.1-1.5 µs (`write_mix --mix price --padding-bytes 4000`, three concurrent pairs of runs).

Rows of the first release can be large without a delta. The manifest records the last version of that format, and such a row is checked at its first patch.

**`noop`** needs the old values. Numeric columns are compared first, and the reference patches always change one, so they read no more than before.
At first only a patch that changed a large row looked ahead, so 10,000 `noop`s would each have parsed it.

**Result** on three local nodes: 10,000 patches of 20 rows of about 1 MB are acknowledged in 0.21-0.34 s in each of the six shapes (the
reported one, its four relatives, and a title copied to the large text's field). 100 clients that sent such titles in small bulks for 20 s got
4,151 updates and 18,069 item refusals, and no node exceeded 2.9 GB, mapped files included.

A mistake that a model test caught: after the rewrite a delete that carried members stored them, and the next creation of the row, which now
stages only the fields that it names, kept them.
