# Points and addresses

## Index

| Option | Assessment |
|---|---|
| A k-d tree, as in Lucene | A new file format, with its own merges and liveness. Rejected |
| Two columns, for latitude and longitude | A range on one of them reads a band around the globe. Rejected |
| One integer with the interleaved bits of both | The existing column and ordered index serve, and a patch costs what that of a `long` does. Chosen |

An area is covered by intervals of such cells, and only the rows near its boundary are tested by their coordinates. The coordinates are
Lucene's two 32-bit integers, so both systems round a point alike. An address is a keyword whose order is that of the addresses, and a CIDR block is a range of them.

## CPU per search

The searches of `tests/compatibility/place_searches.py` on 2M rows and two cores: one merged shard, points around 200 cities of Zipf sizes, and the top 10.
The values are medians in µs, of two runs on a machine with three times more runnable threads than cores. That explains the spread.

| Search | Freshdex | OpenSearch 3.5 | Ratio |
|---|---|---|---|
| `geo_distance`, 5 km | 1,047; 1,326 | 5,043; 6,683 | 0.21; 0.20 |
| `geo_distance`, 50 km, and a term | 2,712; 2,978 | 7,254; 7,511 | 0.37; 0.40 |
| `geo_distance`, 25 km, sorted by distance | 2,385; 1,266 | 10,473; 11,216 | 0.23; 0.11 |
| `geo_bounding_box` | 1,562; 832 | 3,933; 4,590 | 0.40; 0.18 |
| Nearest 10 of all rows | 1,165; 443 | 30,950; 38,125 | 0.04; 0.01 |
| Nearest 10 of a term | 2,162; 1,034 | 9,493; 9,272 | 0.23; 0.11 |
| `gauss` decay over a term | 6,392; 7,810 | 19,984; 17,085 | 0.32; 0.46 |
| CIDR term with 7,800 distinct addresses | 2,092; 2,098 | 778; 2,685 | 2.69; 0.78 |

The CIDR term misses the target of half of OpenSearch's CPU. It was not profiled. The benchmark has only 256 blocks, so OpenSearch may answer from its query cache.
Totals and scores were equal, and distances within 1e-4 of each other, because OpenSearch approximates the cosine and the arcsine.
