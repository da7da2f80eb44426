# Export snapshots, and the file pipelines

An export reads every row at one timestamp, for minutes, while the index takes up to 250,000 writes/s. A query's snapshot is
built to live for two seconds: while it is held, the shard frees no undo record, no replaced key or list and no commit point.

## What a long read costs

Measured by `detached_snapshot_keeps_no_memory_for_later_writes` in `freshdex-shard`: heap bytes above the same history without
a snapshot, for 10,000 rows and price patches.

| Option | After 20,000 writes | After 100,000 writes | Per write |
|---|---|---|---|
| Hold the query snapshot | 1.88 MB | 8.32 MB | 80 bytes |
| **Copy the row directory, and keep the source lists** | 1.23 MB | 1.23 MB | 0 |

At 250,000 writes/s, 80 bytes are 20 MB/s over the cluster, or 72 GB for an export of an hour. Reading a hot row would also walk
an undo chain that grows for the whole export.

Not built:

- **Flush, then pin the manifest**, the plan of the first design. It also rebuilds a directory, from the row files. In addition
  it needs a flush, which is an admin's operation and fails while the store is down, and it must catch each shard's manifest
  at exactly that freeze, before the shard's next own freeze replaces it.
- **Spool the rows to the node's disk.** The snapshot would be held only while they are written, but the disk needs room for
  the whole index as JSON.
- **Copy lazily**, once the undo records outweigh the directory. It saves the copy on an idle index, for a second code path.

`Snapshot::detach_from_shard` encodes each row as a flush would and decodes it as recovery would, in windows of 32 rows, so it
adds no format and keeps the row ids. The copy took 123 bytes per row in the test, whose rows have short keys and one attribute.
Opening an export of 1M reference rows on 3 shards took 1.2 s at a load average of 90 on 32 cores; the ordinary snapshot is held
only that long. Files are memory maps, which outlive their deletion, so garbage collection needs no knowledge of exports.

Wrong guess: the detached snapshot would be constant from the start. It shares the *active* memtables, which grow until their
freeze, so it can hold one `freeze_bytes` per shard more. A first version of the test hid the result behind that and behind the
incremental freeing of garbage; it now compares whole histories.

A snapshot lives on one node, so that node's failure fails the export. Row ids are equal on all replicas, so pinning two
replicas would let a cursor fail over, for twice the memory. Not built.

## Typed and lossless

A source may spell a value in any way that the field coerces, and may have unmapped members. Typed columns alone lose that, and
a JSON column beside them doubles the file. The export writes each typed value back through *import's* encoder and keeps the
member's text only if it differs. No list of special cases can then be incomplete. Dates in epoch milliseconds, as in the
reference rows, always differ and cost one short JSON object per row.

Vectors are plain lists, not fixed-size ones. Import ignores the Arrow schema in a file's metadata, so dictionaries, string views
and all kinds of lists reach the encoder as Parquet's own few types.

## The last duplicate wins

Concurrent bulk requests commit in any order. Tracking the keys in flight would serialize a file with frequent duplicates, and
row numbers as external versions would leak into `_version`. Partitioning by key hash, with one request in flight per partition,
needs no state. A request with an unknown outcome is not repeated: its first attempt could still commit after a later duplicate.

## Input variants and fuzzing

60 variants each of a JSON Lines file and of a bulk body. Bulk bodies gave the clean result or an error with its position. Import
silently proposed another type in six: one `"n/a"` among prices, four spellings of dates, and a padded value. A mapping is
immutable, so the first five now print a warning, and padding is ignored. An empty file created an index without fields, and
is now an error.

402,000 mutated Parquet files gave no panic and no invalid JSON; the test keeps 10,000.

## Speed

The target for import is 200,000 reference rows/s on 32 cores. It is not verified: at a load average of about 100 the six last
runs reached 60,000 to 75,000 rows/s. They cost 12 to 14 µs per row in the command and 48 to 60 µs in the cluster, so the target
needs an estimated 12 to 15 cores. The serial stages are the file reader, at 2 µs per row, and each shard's apply thread, at 16 µs
per row in an earlier and slower run, which would limit 3 shards to about 190,000 rows/s.

## Speed of import and export, before release 0.3.0

1M reference rows in 6 shards (`freshdex bench --rows 1000000 --shards 6 --load-only`, then exported), on a 3-node `freshdex dev`
cluster with standbys. The machine is virtual and has 32 AMD EPYC cores, which it shared with other work at a load average of 25.

| Command | Rows/s in each run |
|---|---|
| Import of Parquet | 226,000; 236,000; 242,000 |
| Export | 231,000 |

The command needs 12 to 17 µs of CPU per Parquet row and 22 µs per JSON line, and about 600 MB of memory. One thread reads the files, at
2 to 3 µs per Parquet row, and one thread writes an export.
