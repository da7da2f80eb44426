# Leads of the last clients tester

The results are against OpenSearch 3.5 from conda-forge. That build has no plugins, so `knn_score` was compared with a Painless script of the same
formula and with an exact model, and `hybrid` only with a model. No run lost an acknowledged write or gave a stale answer.

## Runs

| Run | Count | Result |
|---|---|---|
| Index expressions with filtered aliases, closed indexes and options, on 10 endpoints | About 1,260 | The differences of exclusions, below |
| A limited key on two clusters, one with foreign indexes; also with padded bodies | 11,142, and 41 fixed requests | "large definition reveals aliases". No foreign index changed |
| Scripts that fail on excluded rows, in every place of a query, sort and aggregation | 1,862 | Freshdex answered each search that OpenSearch answered, with its result |
| `search_after` and `composite` over mixed types, formats and computed keys, against one large page | About 3,700 | "cursor skips highest integer", and a `scaled_float` beyond 2^53 |
| Scrolls and points in time across closes, deletions, splits, clones and rebuilds | 16 sequences | 404 or the unchanged snapshot |
| Tokens of model numbers and odd suffixes in 73 analyzers and filters | 364,800 words | Only odd words differ: emoji, and the Dutch and French ones below |
| Query strings with random options, and with random syntax | About 10,500 and 6,800 | "query string requires stop word" |
| Text queries by mapping, analyzer and option; also in `nested`, with DFS and on several indexes | Over 60,000 | "cross fields splits groups", "query analyzer skips numbers", "similar rows ignore rare keywords", "suggesters miss nested values" |
| Each accepted option of queries, sorts, aggregations and suggesters, and pairs of them | 3,983 | "liked text counts once per field" |
| Aggregations, sorts and doc values by type and mapping option | 6,971 | Listed differences, and the date text below |
| `knn_score` within compound queries, rescoring, collapse and aliases, also after writes | About 9,000 | No wrong row or score. OpenSearch's hits differed once, where the exact model then agreed with Freshdex in 300 of 300 searches |
| `knn_score` and reciprocal rank fusion against a model: pages, scrolls and changes, on up to 30,000 changing rows | About 3,900 | Right |
| Objects under `ignore_malformed`: documents, patches, scripts, children, templates, export, import and rebuilds | 804 searches, and fixed cases | Right for numbers, dates and addresses |
| The model of `knn_score` through a new node beside two of 0.3.0; objects under `ignore_malformed` before and after that upgrade, each with a replay | 4,268 requests; 9 rows | Right. The objects get 400 until the upgrade, and the replays agree |
| Boxed variables | 1,056 scripts | No other value. 393 run that Painless refuses; `Short x = null` from the source gets 400 |
| Suggesters after writes, purges, splits and rebuilds, against a freshly loaded index | 1,200 | Only the list of `contexts` differs, below |
| Suggesters and highlights by analyzer | About 9,800 | Rare fragments and fuzzy completions differ |
| `inner_hits`, collapse, rescoring, `hybrid` and suggesters under writes, with 10 kills, 15 pauses, 3 splits, 3 rebuilds and 66 purges | 14,470 searches, 2,129 bulks | Each answer had one generation, at least the acknowledged one |
| `_source` filters of hits, inner hits, `_mget` and `_update` | 3,540 | Equal wherever OpenSearch answered |
| A client disconnects while its write waits for a paused owner | 23 | The abandoned write never followed the next one |
| `paused-merges-fill-disk-forever` and `overwrites-fill-disk-forever` | Once each | Passed. Neither is known to reach the check that 93dfaf04 has changed |
| Searchkit with nested facets, geo filters and rules; the DSL and helpers of opensearch-py; elasticdump from OpenSearch | 1,468 searches; 25 steps; 5 indexes | Equal. 267 further searches failed with OpenSearch, and were not compared |

## Seen, without a test

- A query without `fields` skips a `completion` field, and OpenSearch matches its inputs. The manual says that no query can search it.
- An exclusion with a wildcard after only plain names, as in `shop-2,-red*`, removes the index. OpenSearch keeps it. The rare differences list only the case of a named alias.
- With `allow_no_indices=false`, a list gets 404 if one of its wildcards matches only closed indexes. OpenSearch answers.
- `cross_fields` with `zero_terms_query: all` on the subfields of `search_as_you_type` matches every row for two words, because `_3gram` has no token. OpenSearch puts them into one group.
- Text that `include_in_parent` copies scores a few percent differently outside of `nested`. The rare differences list only booleans and fuzzy keywords.
- `more_like_this` with an `_id` reads the values that `copy_to` adds, and OpenSearch does not. Its `boost_terms` gives other scores with several fields.
- `min_score` within the `script_score` of `knn_score` gets 400. `more_like_this` within `nested` can get a 400 that names scripts and vectors instead.
- A script's date becomes the text `2024-04-01T01:30:00.000Z`, and `2024-04-01T01:30Z` in OpenSearch.
- The `contexts` of a completion can list a matching context with a lower boost, depending on the number of shards. Rows and scores agree.
- The `term` and `phrase` suggesters return U+FDD0 for an empty text on a keyword.
- The `freq` of a nested text counts rows, and children in OpenSearch.
- The Dutch stemmer differs after a character of several bytes among the first three, as in `a’s`. The French one also differs for `ë`.
- A `geo_point` with `ignore_malformed` differs for `[1, 2, 3, 4]`, and for a valid point beside an invalid one.
- `regexp` with both `flags` and `flags_value` uses the other one than OpenSearch.

## Not tried

- Kafka Connect, Flink and Data Prepper, because no Maven registry was available; Logstash, Vector, pgsync, django-haystack, LangChain and LlamaIndex.
- The alias barrier, the clock steps and the `\s` of a97d64c1; the time until the 503 of 0449580b; a cache that reaches the check of 93dfaf04.
- Query strings in a cluster of mixed releases; the normalizations of `hybrid` other than reciprocal rank fusion.
