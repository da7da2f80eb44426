# Searches of several reads: hybrid ranking, rescoring, similar rows and suggesters

These features need a result of one read as the input of the next, and all reads of a search must see one timestamp. Requests
between nodes are postcard structs that the previous release must still decode.

## Where the phases run

| Option | Verdict |
|---|---|
| In each shard, as OpenSearch does | Not built. A window or a document frequency would depend on the number of shards, which a split changes online. A shard that lacks a word would offer corrections of it. `SearchRequest` would change on the wire |
| In the REST layer, over a point in time | Not built. Each search would open and close a pin on every node |
| In the gateway, from one read plan | Chosen. A later phase is an ordinary search that names its rows by id, as a resolved `knn` clause does. Only one read is new: term frequencies |

The price is a round trip per phase. `_name` needs one for 24 names, because each name adds its own power of two to a score.

## Synonyms and slop

BM25 is concave in the frequency, so the sum of the synonyms' own scores bounds the score of their summed frequency. A synonym
query therefore is a term query with one weight, and keeps block-max pruning. That fails for a sloppy phrase: `a b` with slop 2 has
the frequency 1.33 in `a b a`, above that of `b`. It scores every match.

The model test first assumed that a sloppy phrase matches whenever some assignment of words fits. The greedy matching misses a swap
if two positions share some but not all of their alternatives, so the test generates equal or disjoint alternatives.

## Completions

Each input is a keyword: analyzed form, weight, text and contexts. That reuses patches, liveness, flushes, splits and row moves, and
needed no new file format. A weighted automaton per segment would find the best entries without reading all with the prefix, but
needs a mutable twin for fresh rows. It was not built; [zone indexes](query-gaps.md) now find them.

## Found by comparison with OpenSearch 3.5

- `more_like_this` selects the terms of texts and of documents separately. One pool differed in 46 of 147 random requests.
- The phrase suggester divides a trigram's count by that of its last bigram, not its first. Its `max_errors` defaults to 0.5.

## Cost

`compare_queries.py --rows 300000 --cores 2 --rounds 3 --write-rate 100 --warmup-queries 25000`, release build, one run, both systems on the same two
cores of an overloaded machine, OpenSearch with a 2 GB heap. CPU per query in µs, median (range). 2M rows, `hybrid` and `completion` were not measured.

| Feature | freshdex | opensearch | Ratio |
|---|---|---|---|
| `query_string` | 953 (951 to 974) | 2,980 (2,510 to 3,114) | 0.32 |
| `simple_query_string` | 773 (473 to 880) | 1,019 (997 to 1,228) | 0.76 |
| `wildcard` | 1,178 (1,143 to 1,414) | 1,482 (1,078 to 1,588) | 0.80 |
| `wildcard`, leading | 102,547 (99,351 to 111,235) | 8,262 (7,825 to 8,672) | 12.41 |
| `regexp` | 1,082 (1,030 to 1,236) | 1,529 (1,174 to 1,553) | 0.71 |
| `fuzzy` | 14,591 (12,205 to 15,102) | 4,550 (3,666 to 5,473) | 3.21 |
| `slop` | 730 (396 to 898) | 794 (717 to 1,272) | 0.92 |
| `case_insensitive` | 8,650 (8,401 to 9,363) | 928 (819 to 1,791) | 9.32 |
| `boosting` | 780 (764 to 1,002) | 1,642 (1,522 to 1,668) | 0.48 |
| `_name` | 968 (939 to 1,000) | 1,229 (1,125 to 2,123) | 0.79 |
| `more_like_this` | 1,295 (1,269 to 1,456) | 3,310 (3,245 to 5,704) | 0.39 |
| `rescore` | 795 (102 to 985) | 1,384 (1,269 to 1,845) | 0.57 |
| `term` suggester | 4,164 (3,489 to 4,444) | 2,492 (2,138 to 3,517) | 1.67 |
| `phrase` suggester | 3,719 (3,172 to 4,264) | 3,256 (2,412 to 3,486) | 1.14 |

Three of 14 reach the target of half of OpenSearch's CPU. Testing a pattern's literal suffixes first then took a leading wildcard from 57 to 28 ms
(debug builds, 60,000 rows, one run), and did not help `case_insensitive`. That read the same keywords once for each of its 16 prefixes;
reading them once took it from 5.2 to 1.8 ms in the same setting.
