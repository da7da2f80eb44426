# Leads of the clients tester

The results are of commit 2b2e899c, against OpenSearch 3.5 from conda-forge. That build has no plugins, so the expected values of `knn_score` and `hybrid`
were read from the sources of the k-NN and neural-search plugins, at the tag 3.5.0.0. No run lost or altered an acknowledged write within the promises.

## Runs

| Run | Count | Result |
|---|---|---|
| Date formats, values and bounds | 58 formats, about 100 values | Small differences, below |
| `date_histogram`, `date_range` and `composite` at 22 changes of offset and other instants | 954 searches | Two ambiguous hours, below. 46 others differ because OpenSearch reads negative milliseconds as a year |
| Query strings with negations, on indexes that lack fields, each searched alone | 7,400 | 11 differ: "query string options select other rows" and the cases below. None needs a negation |
| Text queries under synonyms, word delimiters, shingles and n-grams | 18,209 | 90 differ: the same find, and the cases below |
| Regular expressions, wildcards, `include` and `exclude` | 4,446 | "regexp differs from Lucene" |
| Aggregations and sorts over several indexes and filtered aliases | 9,452 | 148 differ; no find. Most are the date format of a key, listed sorts, or OpenSearch dropping buckets above a `min` of an unmapped field. In one set-up OpenSearch returned 37 of the 62 rows; not examined |
| Pipeline aggregations | 6,041 | 21 differ: `normalized_value` under a descending order, and `bucket_sort` by a pipeline with gaps |
| `nested` with `include_in_*` and `copy_to` | 2,782 comparisons | 16 sorts differ. The 12 that were read have a filter, and their field is outside of the path or in an included child |
| Scripts and patches by query, in bulks and in `_reindex` with source filters | 1,030 rounds of 8 rows | Equal sources and matches |
| Bulks that add fields, with several items per `_id` | 514 bulks, 1,225 searches | Each stored value is searchable. 5 statuses differ |
| Templates, dynamic templates and detection | 335 indexes | "ignore malformed refuses object" |
| Values of each type | 37 mappings, about 110 values | The same find. Every `_source` was unchanged after a merge |
| Unusual changes by query, action lines, paths and compressed bodies | About 400 requests | Nothing beyond the cases below |
| `differential.py` through a cluster with one node of 0.3.0 and two new ones, against both pure releases | 8,681 requests | 18 equal neither: 5 searches get 400 until cluster version 5, 10 scripts fail (probably for that reason too), 2 counts follow from those, and 1 has a suggester named `text` |
| LangChain against an exact model | 576 searches | "knn score doubles cosine". The rows and their order were right |
| LlamaIndex with filters, deletes and hybrid search | 320 searches | Right |

## Earlier leads

| Lead | Result |
|---|---|
| Wagtail's `ATOMIC_REBUILD` | In 25 rebuilds, 27 of 133 unsliced searches failed with 400 or 404, and none had wrong rows. OpenSearch failed none of 365, and returned duplicates or too few rows in 30. Counts double during the swap on both |
| Vector, Logstash | Not run. conda-forge's `vector` is a Python library, and it has no `logstash`; a search of Debian's package names found neither |
| connectors 3: batches after a task's 404 | Still there: in 10 of 15 updates by query, rows changed after the 404 and a later count, also with pauses. No row changed twice. No batch overwrote a later acknowledged write in over 300 kills and pauses of a `_reindex`; in many of them no batch was in flight |
| connectors 6: the URL parameter `sort` | Still 400 |
| connectors 7: `_refresh`, `_flush`, `_forcemerge` and `_stats` of a closed index | Still 200, and 400 in OpenSearch |
| Keys with patterns during an upgrade | Another tenant reaches no scroll, point in time, task or rebuild through either release. The operator's rebuild stays open to a key that covers its index, as its journal entry says |
| One tenant and the cluster's limits | Its 10,000 aliases refuse the next alias of every key. Its scrolls make that node answer another tenant's scrolls and changes by query with 429. docs/security.md names the scrolls and not the aliases |
| suspects: a lost log end in a batch of over 8 shards | 26 runs were red, still recovering or answered: no torn bulk. 11 lost whole last batches without a report: 10 after a kill right after the write, and one with the end of the only shared log. docs/guarantees.md lists both |
| Ingest pipelines | Each way to name one gets 400 |
| A template with a default search pipeline, a filtered alias and a dynamic vector | Right in searches, `_msearch` and a point in time |

## Seen, without a test

[Most of these have a result](small-differences-of-clients.md).

- A date with a negative fraction of milliseconds is truncated, and OpenSearch rounds it down.
- `date_optional_time` refuses `2024-2-9` and `T1:05:00`, and `date` refuses `2024-02`. OpenSearch accepts them.
- A local time in the repeated hour of Europe/London or Europe/Dublin, as the anchor of date math, gave another bucket edge than in OpenSearch (2 searches).
- A query string with `default_operator: and` and `minimum_should_match: 2` finds `wi-fi`, and OpenSearch finds nothing. With a lenient number among its `fields`, OpenSearch ignores the minimum. It also differs with `cross_fields`, and with stacked tokens.
- A `length` filter after `word_delimiter_graph` makes OpenSearch match nothing for `wi-fi`; Freshdex matches rows.
- A delete by query with `must_not` of `exists` on `_*` or `_field_names` deletes every row. OpenSearch answers 400.
- An action line with two `_id` keys uses the last one. OpenSearch answers 400.
- `numeric_detection` maps `5f` and `NaN` as text, and OpenSearch as numbers.
- An escaped letter in a case-insensitive `wildcard`, such as `\A`, matches both cases, and only its own in OpenSearch.

## Not tried

- The other log leads of `suspects`: aborted PUTs on MinIO, `drain_pool`, the epoch confirmation, and a later segment that returns alone.
- A tenant at the limits of filters and of replicas; highlighting; suggesters.
