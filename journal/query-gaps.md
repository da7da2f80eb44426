# The last gaps against OpenSearch

One script now times 158 kinds on 2M rows. Two had never been timed and were the worst: `completion` took 8 times OpenSearch's CPU, and fuzzy 48 times. Text in nested children took 13 times.
Times are ms of CPU per search on two cores, without link-time optimization, at a load average of 40-170. Differences below a third are noise.

## Each change

| Change | Search | Before | After | OpenSearch |
|---|---|---|---|---|
| A zone index of completions by key, with range minima of their ranks | `completion` | 11.9 | 0.6 | 1.5 |
| | fuzzy | 97 | 1.6 | 2.0 |
| The fuzzy walk follows the typed text first, and skips lower boosts | fuzzy | 1.6 | 1.2 | |
| The children of each posting are derived once per segment; MaxScore over them | Two words in one variant | 136 | 8.0 | 7.4 |
| Masks of children, and counting while ranking | | 8.0 | 3.3 | |
| A zone index of children's values in the narrowest type | Variant filter, counted | 54 | 35 | 51 |
| | `nested` with `terms` | 10.3 | 7.9 | 18.5 |
| Rows without a remaining child are dropped between clauses | Variant filter, counted | 35 | 29 | |
| A nested sort tests a row's list against the threshold first | Category by a variant's price | 6.5 | 4.2 | 12.2 |
| Scripts read close rows by blocks | Arithmetic sort | 39 | 29 | 100 |
| That, and results as one column or one value per branch | `script` query | 79 | 34 | 140 |
| | `terms` of a script | 5.3 | 2.3 | 8.2 |

The two rows of text, and the nested sort, repeat their requests. A word's first search derives its children at about 100 ns per posting, so new requests take 6.4 ms.

## Options

| Problem | Rejected | Reason |
|---|---|---|
| Statistics of nested text | Caching only each term's count of children | The estimate for positions and spans of 40,000 candidates was still 8 ms |
| | Deriving children from gaps in the positions | Several values of one child have the same gaps |
| Completions | One trie per dictionary | The dictionary has no log of changes, and zones have one |
| | A threshold from the final suggestions | With `skip_duplicates`, a better entry can lower it. The search ranks entries instead, and repeats with more |
| Memory of these indexes | A cap per segment | It ignores the node's size. One cache per process now owns them, with CLOCK eviction above a quarter of the memory |

After all kinds had run, that cache held 1.0 GB beside a heap of 6.1 GB. It does not own the tries of fuzzy words or the codes of filtered `knn`.

## Targets that are missed

146 kinds take at most half of OpenSearch's CPU.

| Search | Ratio | Why |
|---|---|---|
| Get, keyword `prefix`, `case_insensitive`, `script_fields`, CIDR, both completions | 0.52-0.68 | A get takes 0.34-0.38 ms on an idle node, against OpenSearch's 0.56 ms. Half of OpenSearch's time leaves these searches 0.4-0.8 ms above that. Each but the get and the fuzzy completion was at most 0.5 in another run |
| `script_score` of a `match` | 0.87 | A script has no bound, so both systems score every match. The text scan alone is over 40% of the profile, and no other function exceeds 5% |
| Two words in one variant | 0.85 | First searches of words; 0.45 when repeated. Deriving all lists in advance would take about 100 bytes per row |
| Variant filter with a title | 0.59 | Ranking takes 3.7 ms and counting 2.4 ms, and each evaluates the children |
| Variant filter, counted | 0.57 | Each clause has two dependent cache misses per candidate row, which are about half of the profile. Lucene intersects bitmaps of children |
| Category by a variant's price | 0.54 | A third of the time combines the bitmaps of `stock > 0`, because an array's index has no complement |

Nothing was compared at 15M rows. Under 1,000 writes a second, the nested kinds took up to twice their merged time and completions up to 3.4 ms, mostly for rebuilding zones, which have no delta.
OpenSearch was not timed under those writes. An overload by short searches is [unsolved](query-scheduling.md#open).

## Different answers that are no bugs

- **`rescore`.** Ranks 29 to 56 had one score, and the window ended at 50. The row with the higher second score was 42nd in OpenSearch and 53rd here.
- **A nested sort of all rows.** Without an exact count, OpenSearch returned 8 of the 1,729 rows with the lowest price, and then higher ones. With `track_total_hits` it agrees.
- **`terms` over two indexes.** OpenSearch agrees with a `shard_size` that covers all terms.

## Wrong guesses

- That packed values would make nested filters ten times cheaper. At one candidate in 20 rows, each still misses the cache twice.
- That `wildcard`, `regexp` and `slop` needed work. Their 0.53-0.97 came from a more loaded machine; they are now 0.27-0.32 without a change.
