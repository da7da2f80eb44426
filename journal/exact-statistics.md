# Exact document frequencies

## Problem
BM25 needs the number of live entries of each query term. `9b4dc56d` cached that count per list, and corrected it by probing the list for
the removals since the previous search of the term, or counted the whole list if that was cheaper. On 15M rows under writes a keyword
search took 426 µs, against 125 with sampled counts.

A term with a list of L postings is searched once per 2.7e9 / L removals of the reference workload. So the cache helps only above about
100,000 postings, and by estimate a query reads the marks of 36,000 postings, each a cache miss. That grows with the root of the table.

## Method
`keyword_benchmark 15000000 DIRECTORY 100000` (40,000-60,000 queries for the old code): 10 removals per query, as on one replica at the
peak, and snapshots that are 400 removals old. The machine was a shared Zen 5 VM at a load average of 35-90, where an independent miss
took about 25 ns. Two binaries ran side by side, once; figures of different pairs differ by up to 25%.

## Options
| Option | Per query | Why not |
|---|---|---|
| Sorted runs of removals, intersected with the list | Half the cost, by estimate | Still grows with the table |
| Tokenize the replaced text | About 30 µs in apply, by estimate | The source does not always give the indexed tokens: mappings and semantics change |
| A forward index of all lists | 0 | About 80 bytes per entry |
| A signature of each entry's terms, to skip probes | | A useful one is as large as the list ids |
| **A forward index of the long lists** | Below | Chosen |

The forward index names the lists with at least 4,096 postings that each entry is in, as differences of ids that ascend with rarity. It is
transposed from the postings when a segment gets its initial marks, so the format is unchanged. A removal decrements those lists' counts
and stores the length of the removal log beside each. A snapshot probes only the removals between itself and that length, usually none. A
shorter list is counted from the marks, so a term costs at most 4,096 marks per segment at any table size.

## Results
| µs | Search | Removal | Initial marks, per entry | Heap, bytes per entry |
|---|---|---|---|---|
| `9b4dc56d` | 752, 956 | 1.0, 1.1 | 1.35 | 0 |
| Forward index from 4,096 postings | 385 | 1.5 | 1.51 | 28 |
| Marks of short lists prefetched | 295 | 1.5 | 1.30 | 28 |
| **Marks loaded in a tight loop instead** | **196** | 1.3 | 1.09 | 28 |
| The same from 2,048 postings | 176 | 1.6 | 1.26 | 38 |

Three further pairs of 50,000 queries, old / final: 581 / 217, 879 / 182 and 675 / 214 µs, a ratio of 0.21-0.37. Removals took 0.9-1.1 /
1.3-1.5 µs, and initial marks 1.30-1.45 / 0.98-1.03. A node with 15M rows was not measured.

Short lists are still 81 µs of the 196. The initial marks include the transposition, 0.2 µs per entry; decoding frequencies in a separate
loop saved more than that in the sum of the token counts.

## What failed
- **Transposing one window at a time** took 0.9 µs per entry: each of some 20,000 lists missed the cache and the TLB three times per
  window. Eight windows are now copied per visit.
- **Software prefetches of a batch of 1,024 marks.** 85% of the samples stayed on the load, so most were probably dropped.
- The guess that a store to a data-dependent address serialized the misses was wrong: the VM has speculative store bypass.

## Remaining
The limit of 4,096 postings has since been lowered, and follows the segment's size ([peak-stages](peak-stages.md#each-change-alone)).
Marks take 16 bytes per 64 entries, half of it a version. One version per cache line would nearly halve the lines that short lists read.
Memtable lists are still counted by each search, at a cost that the memtable's size bounds.
