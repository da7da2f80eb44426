# Bytes per row

## Problem
At full peak a node holds two replicas of 7.5M rows in 24 GiB of memory and on a 24 GB disk, which leaves about 1,600
bytes per row for files. A freshly loaded row took 1,482 bytes, and 2,067 at the worst moment of steady churn.

All figures are from `write_mix --skip-training` with files on tmpfs, one thread per run, on a 32-core EPYC VM at load
averages of 50-200. Sizes are deterministic; CPU times vary by 50% between runs. The maximum includes the output of one
job beside its inputs, so concurrent jobs and files that await deletion add to it. Amplification includes the WAL and is
relative to the encoded operations, which are smaller than the JSON that the node's metric divides by.

The benchmark's `change_note` has 200 bytes by default, but the load generator's reference profile sends 43
(`--note-bytes 43`). **That difference of 155 bytes per row is no gain of this work.**

## Changes, each by itself
Bytes per row after loading 2M rows, with 200-byte notes:

| Change | Families | Before | After | Cost |
|---|---|---|---|---|
| Frame-of-reference widths in ordered entries | three attribute indexes | 84 | 45 | a second pass over a merge's inputs |
| The same in stored entries; equal lengths need no offsets | four stored groups | 1,153 | 1,119 | none seen |
| FSST for member groups | text | 288 | 142 | about 0.2-0.3 µs per write in the flush |
| FSST for row records, from their first merge | rows | 96 | 48 (at 7.5M rows) | about 0.2 µs per write in merges |

The benchmark's words are made of 100 syllables, as the load generator's are, and its keys and keywords have long common
prefixes. Natural text was not measured. The notes stay uncompressed, because a table must save 15% to be used.

Dead-entry limits, with `--rows 7500000 --scale-down 20 --seconds 1200` and 200-byte notes. Scaling down inflates the text
index's bytes written, from about 1.5 to 2.5 per byte ingested.

| Formats | Limits: vectors / text / other groups / indexes | Bytes per row, mean / max | Amplification |
|---|---|---|---|
| old | 0.35 for all | 1,862 / 2,067 | 7.63 |
| new, row records uncompressed | 0.35 for all | 1,583 / 1,808 | 6.97 |
| the same | 0.06 / 0.15 / 0.25 / 0.25 | 1,430 / 1,607 | 8.83 |
| **new** | **0.06 / 0.15 / 0.35 / 0.25** | **1,413 / 1,581** | **7.92** |
| new, 43-byte notes | the same | 1,220 / 1,360 | 10.27 (1,840 bytes per write) |

The vector limit saves about 70 bytes per row for 0.86 of amplification, and the text limit about 20 for 0.34. The first two
rows understate both of their figures, because their vectors have not yet reached 0.35.

## What failed
- A limit of 0.25 for notes and row records saved about 25 bytes per row for 0.6 of amplification. Reverted.
- Sampling 1,024 instead of 256 entries per file, to resolve the limit of 0.06, doubled the planning time, which the cluster
  spends on its event loop. Vectors wrote 1.24 against 1.22 bytes per byte ingested. Reverted.

## Result
One unscaled run, `--rows 7500000 --note-bytes 43 --seconds 150`:

| | After the load and a forced merge | Seconds 150-300 of the reference mix |
|---|---|---|
| File bytes per row | 1,057 | 1,172 on average |
| Maximum | 1,110 | 1,302 |
| Bytes written per write, with the WAL | 4,850 (5.06x) | 1,570 (8.74x of 180 encoded bytes; about 5x of a 300-byte JSON patch) |
| Heap bytes per row | 223 | 223, of which the directory takes 168 |

After the load, vectors take 520 bytes, the text index 208, text 141, notes 58, row records 48, attribute indexes 45 and
the vector index 36. The load writes a vector 2.7 times and a posting 6.4 times, and needs 0.4 GB of temporary space. With
200-byte notes a row takes about 1,210 bytes, which misses the target of 1,150.

CPU time in µs, 1M rows, three pairs of simultaneous runs:

| | Old | New |
|---|---|---|
| Apply, per write | 2.38, 3.10, 2.73 | 3.36, 2.64, 2.86 |
| Flush, per write | 1.10, 1.54, 1.31 | 1.79, 1.46, 1.59 |
| Total, per write | 4.80, 6.44, 5.60 | 6.71, 5.51, 5.86 |
| Get by key | 3.46, 3.58, 3.12 | 4.35, 2.77, 2.73 |
| Cheapest 20 of a range | 6.56, 6.62, 5.94 | 7.31, 4.34, 4.48 |

The pairs disagree in sign, so the noise hides any difference below about 30%. The flush is probably slower.

## Not built
The gains are estimates.
- Packing the exponents of vectors, 60 bytes per row. Rerank and exact scans borrow vectors from the mapped file, so it
  would change the interface of the vector crate.
- A smaller text index. A posting is 4 bytes that searches read with SIMD without decoding; only its position byte is cold.
- A dictionary for the first component of ordered entries, 18 bytes per row.
- Any reduction of the heap.

## Resident memory at the full peak

A node with two shards of 7.5M rows held 24.6 GiB. One shard's notes alone grow to about 1.8 GB, because the load generator's price patches
carry 249 bytes and only its other writes 43. `write_mix` now sends the same lengths, and has no `--note-bytes`.

| Change | Effect per shard of 7.5M rows |
|---|---|
| Row records are mapped only while a merge or an open reads them | Mapped bytes are about 0.5 GiB below the files' size. The pages stay in the page cache, from which the kernel can evict them without delaying a query |
| A merge holds only the files of its family | A long merge used to keep every file that was replaced while it ran, on the disk and mapped. Not measured by itself |
| A key's length is in its address, so `listing-12345678` takes 16 bytes instead of 32 | 16 bytes per row by the allocator's size classes; not measured by itself |

One node with one shard at 31,250 reference writes/s, cache on tmpfs, sampled every second from 120 to 415 s after the load. One local
run each; the second has the first two changes and the new merge rules. In MiB, mean / max:

| | Anonymous | Mapped files | Resident | Cache directory |
|---|---|---|---|---|
| Before | 2,864 / 3,402 | 9,390 / 10,105 | 12,255 / 13,376 | 9,256 / 10,089 |
| After | 2,474 / 2,617 | 8,669 / 9,613 | 11,144 / 12,067 | 9,166 / 10,123 |

The first run retrained its quantizer and the second did not, which probably explains part of the anonymous memory.

With all changes, one node that owns two such shards took 62,500 writes/s and 1,000 searches/s for 15 minutes. Its resident memory peaked at
**23.3 GiB** and averaged 22.3 GiB in the last 5 minutes, of which 4.1 GiB were anonymous. The cache directory peaked at 21.9 GB, and the
largest file was 998 MiB. The notes were still growing slowly, and a node of a cluster also has peer buffers, so the margin is small.

A purge delay of 10 s instead of 60 s lowered the anonymous peak after a load of 2M rows from 2.0 to 1.5 GiB, but hardly the steady
value. It stays at 60 s.
