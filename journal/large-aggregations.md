# Aggregations over millions of values

## Problem

A `terms` with an `avg` child over 2.2M distinct keywords delayed gets on another index by 0.7-1.2 s, and was a 400 above 1,048,576 values
on a shard. I first looked for the stall in the shard's loops, but aggregations already started on the query pool. It was everything after
them: the reply was encoded and decoded bucket by bucket on the threads that serve reads, was one frame on their connection, and was merged
and freed on an HTTP thread, where `timeout` could not fire.

## Options

| Option | Verdict |
|---|---|
| A `shard_size`, as in OpenSearch | Counts are promised to be exact |
| Rounds with a threshold (TPUT) | Prunes nothing when the counts are equal, which is this case. Not built |
| Children in a second round, for the winners only | Halves the bytes at best, and the snapshot can be gone by then. Not built |
| A connection of its own for large replies | A probe would overtake the reply, or wait behind it until the caller gives up. Not built |
| One buffer per shard, sent in parts of 1 MiB with a receipt each, merged on a pool | Chosen |

The merge partitions the keys by hash so that each map fits the L2 cache, and decodes only the winners' children.

## Measurements

Three nodes and the client on three cores of a loaded machine; 2.2M rows; three requests each. The slowest get is that of a loop over all
nodes during the request, and 4-12 ms without one.

| | Before: response; slowest get | After |
|---|---|---|
| 6 shards | 1.9-2.5 s; 719-1,182 ms | 1.0-1.7 s; 10-19 ms |
| 2 shards | 400 | 1.5-1.8 s; 10, 10 and 22 ms |
| 6 shards, `timeout: 300ms` | 504 at 302 ms; 162-324 ms | 504 at 302 ms; 9-18 ms |
| 200 sources of 80 KB with a wildcard filter | 0.6-0.7 s; 273-402 ms | 0.7 s; 17-52 ms |
| `terms` query of 49 values, 2,000 rows of 20,000 values | 150-238 ms; 84-171 ms | 67-88 ms; 39-71 ms |

The last row is improved by a binary search per interval, and still not charged by its values.

CPU milliseconds per request on one node with 1M rows and 4 shards, alternating with the previous release, three runs each:

| | Previous; first version | Previous; final version |
|---|---|---|
| `terms`, 2,000 values | 2.3-2.8; **4.1-4.3** | 4.3-4.4; 3.3-3.6 |
| The same with `avg` | 16-18; 13-18 | 25-36; 20-21 |
| `histogram` of an integer | 2.5-2.6; **4.6-4.7** | 2.6-4.1; 3.6-4.8 |
| `histogram` of a float | 2.6-3.7; **5.8-7.2** | 4.8-5.8; 5.6-6.0 |
| `stats` of a float | 2.6-2.8; **3.5-3.6** | 3.5-4.2; 2.1-3.3 |
| `terms` with `avg`, 1M values | 961-1,745; 536-662 | 1,094-2,004; 478-484 |

The first version made ordinary facets slower. Its keys were a postcard enum, whose decoding and hashing were a third of the samples; they
are now plain bytes in the order of their values. Its counting loop had the hash map's insertion inlined, its histogram index was a
saturating cast per value, and its compensated sum had one lane. Histograms still pay for the [correction of their edges](values.md).
