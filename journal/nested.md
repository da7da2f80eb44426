# Nested variants

A shop patches the stock of one variant far more often than it changes a product. Lucene stores each child as a document, so that patch indexes all children again.

| Storage | Assessment |
|---|---|
| One row per child | Counts, row moves, splits and the row directory would all have to keep blocks of rows together. Rejected |
| Parse the source of each candidate at query time | Microseconds per row, and text would be analyzed again. Rejected |
| Hidden columns that list a row's values in child order | Snapshots, undo entries, flushes and splits need no change. Chosen |

| Patch | Assessment |
|---|---|
| A new request, and a family of deltas | No OpenSearch client would send it. Rejected |
| Recognize the usual Painless loop, and run it on the one child | No new API, and any failed precondition falls back to the whole array with the same result. Chosen |

## Decisions

- **The leaf keeps the values of all children**, so the indexes of the rows preselect candidates, and the threshold of a sort skips rows. Only the remaining rows have their children read.
- **Text has one entry per row.** A span per child gives its positions and its norm, which is enough for phrases and for the BM25 scores of OpenSearch.
- **The compiler marks the loop** with an instruction, so a replay needs no analysis.
- **The patched value lives only in its column.** Readers splice it into `_source`, and the maintenance step that folds deltas writes it back.

## Cost

The floor of a patch is that of a top-level one, plus one script run, plus a copy of the field's list of values. The last is linear in the children, but only in cells of 8 bytes.
The floor of a search is one cache miss per candidate row and clause.

`tests/compatibility/compare_nested.py --rows 2000000 --cores 2 --rounds 3 --patches 100000` against OpenSearch 3.5, in median µs of CPU. The two systems ran one after the other on a machine with a
load average above 100, so small differences are noise. Patches include flushes and merges.

| Patch of | Top level | One variant | One variant in OpenSearch |
|---|---|---|---|
| 5 variants | 7 | 21 | 461 |
| 20 variants | 8 | 25 | 554 |
| 100 variants | 13 | 33 | 2,438 |

| Search | Freshdex | OpenSearch | Ratio |
|---|---|---|---|
| Color, size, stock and price of one variant | 28,392 | 27,730 | 1.02 |
| The same, counted exactly | 68,242 | 28,153 | 2.4 |
| The same in a category | 4,810 | 12,524 | 0.38 |
| The same with inner hits | 5,321 | 16,668 | 0.32 |
| The same with a title | 5,365 | 10,151 | 0.53 |
| One SKU | 833 | 3,850 | 0.22 |
| Text of a variant | 136,404 | 10,532 | 13 |
| Sort in a category | 8,055 | 13,510 | 0.60 |
| Sort of all rows | 1,134 | 7,134 | 0.16 |
| Facet in a category | 8,723 | 22,383 | 0.39 |
| `collapse` with inner hits | 4,641 | 25,616 | 0.18 |

[Later changes](query-gaps.md) closed these gaps, and moved the searches to `scripts/compare-queries.sh`. At first, the design lost where nothing else narrowed the rows, for these causes:

- A conjunction reads each clause's list for every preselected row. Dropping rows between clauses, or packing children's values by zone, would avoid most of those cache misses.
- Scored text reads all positions of each term to count the children that have it, and then scores every candidate without an upper bound. Cached counts and MaxScore would avoid both.
