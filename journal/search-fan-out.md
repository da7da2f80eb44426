# The phases of a search

## Problem

- A `knn` clause matched `k` rows of each shard, and only a plain ranking was cut to `k`. Totals, buckets and sorts disagreed. A
  shard's effort also depended on `from + size`, so pages came from different sets and repeated rows.
- Ties were ordered by shard, so the first shard supplied most of the equal hits, and 21% of the searches at the full peak needed
  a second round trip for their sources.
- Every shard ranked a whole page, and nodes sent about twice the sources that were used.

## One set of neighbors

| Option | |
|---|---|
| Return each candidate's sort values and aggregation inputs, and finish at the gateway | One round trip, but a second implementation of every aggregation, and no answer for `must_not` or nested clauses |
| Send the k-th score back as a threshold | Ties and a changed memtable can make the second search differ from the first |
| **Search each clause first, and replace it with its rows** | One more round trip per nesting level and eight clauses; everything else runs unchanged |

A plain ranking needs no such phase. A search with `k` far above `size` now pays for `k`. If the phases outlast the two seconds
for which snapshots are kept, the retry asks the nodes to retain theirs.

## Shares of a page

Equal hits alternate between the shards, which makes a shard's share binomial. A shard ranks the smallest number of hits that
all shards together reach in at most 2% of the searches: 8 of 20 on eight shards. A shard whose last hit is inside the page is
searched again. A rule with standard deviations was rejected by calculation: on 100 shards it repeats a third of the searches.

The gateway ranks its own shards first and sends those hits along, so the others estimate the cut from twice as many rows.
This delays the other nodes by the local search, at most 3 ms, and is skipped for counts and aggregations. Its own rows are
fetched only after the merge.

Eight local nodes, 8 shards, 400,000 rows and 1,500 searches/s of the reference mix for 16 s, on a busy machine. Ties are rarer
than on the full table, where this was not measured.

| | Searches with a second round trip, of about 15,000 | MB of read traffic between nodes |
|---|---|---|
| Before | 823 | not reported |
| Even ties, shares, and local rows after the merge | 556, 585, 577 | 131, 131, 133 |
| Also the gateway's hits sent along | 306, 321 | 114, 114 |

CPU time and latency did not differ beyond the noise at this size.

## Not done

- Sampled backtraces showed about 550 allocations per search on all nodes, background work included, and no site above 6%.
  Only sort values and the lists of one read were moved inline.
- Shards of one node do not share the k-th distance of a `knn`. The number of probes hardly depends on it, and reranking is
  about a tenth of the time.
