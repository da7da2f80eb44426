# Patching a short unmapped member

**Problem.** A price patch took 17 µs with a standby, flush and merge if its 210-byte note was unmapped, and 8 µs if it was mapped.
All unmapped members share one group, so the patch must read the old payload to keep the others. In a profile of `write_mix`, that
read was 25% of all samples: four dependent cache misses (stamp, bucket, entry, payload) that nothing prefetched.

**Roofline.** A mapped price patch touches about 12 cache lines at random and writes 8 in sequence. With ten misses in flight at 130 ns
that is about 0.3 µs; it takes 0.7-0.9. The read adds 8 lines, mostly on 4 KiB pages.

Apply time per write of `write_mix --rows 300000 --mix price --unmapped-note --skip-training`. The two builds of a row ran at the same
time, three times with exchanged cores, on a machine with a load average of 50-150. Compare only within a row.

| Change | Before, µs | After, µs |
|---|---|---|
| Prefetch every payload that the window's patches read, in one pass over all families | 3.62, 3.29, 2.92 | 2.25, 1.95, 1.78 |
| Remember each row's list of unmapped names in one byte, and overwrite without a read if the patch names them all | 1.90, 1.73, 1.92 | 1.37, 0.96, 1.21 |
| Not kept: prefetch the memtable's free bytes (mapped note) | 0.81, 0.91, 0.68 | 1.12, 0.90, 0.69 |
| Not kept: prefetch the payloads that a flush copies (flush time, same runs) | 0.69, 0.64, 0.55 | 0.80, 0.66, 0.58 |

The names are a cache of each replica, which costs no format change but is empty after a restart. A replica that does read the old payload
must therefore write the same entry as one that does not, even if it finds the payload unchanged. That rule is limited to 512 bytes, so a
longer unchanged group is still not rewritten.

A patch that names only some unmapped members still reads the group.

**Whole nodes.** Two nodes of `--cores 2`, one shard of 500,000 rows with a standby, 100,000 such patches a second for 15 s, caches on tmpfs.
Both versions ran at the same time, three times. CPU time per write, in µs; the runs are too short for the steady state of merges.

| Threads | First release | Now |
|---|---|---|
| `apply`, both replicas | 6.35-6.55 | 2.59-2.74 |
| `flush`, `merge`, `transfer` | 1.68-1.82 | 2.19-2.38 |
| `control`, `http` | 5.69-6.65 | 6.37-7.40 |
| All | 13.9-14.9 | 11.4-12.3 |

The target of 8 µs is missed on this loaded machine, and more than half of what remains is outside the shard. The second row rose
in the same period in which flushes began to compress row records.

**The reference mix** has a flat profile: the largest function of the shard's own is the prefetch stage, at 7% of the `apply` threads.
Text and vectors, which owner and standby each compute, are about half. Two stalls were visible in the annotated code, and were measured by their share
of those threads' samples, because the noise of the total is larger than they are:

| Change | Before | After |
|---|---|---|
| Read the keyword hashes of a window's index keys in one loop | 7.1% | 5.6% |
| Prefetch 32 bytes of a shorter key, which `memcmp` loads anyway | 2.7% | 1.8% |

**On a quieter machine** (load average 32; 300,000 rows without vectors, three windows of 14 s, a build without LTO), the patch took 10.2, 9.4 and 11.1 µs with
the note unmapped, and 9.5, 9.0 and 10.3 with it mapped. Both miss 8 µs. `apply` was 2.3-2.5 of that, flushes, merges and transfers 1.3-2.7, and `control` and `http` 5.7-6.0.
