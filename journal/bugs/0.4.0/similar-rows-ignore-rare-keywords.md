# `more_like_this` ranks common keywords above a rare one

- **Found by:** the clients tester, by a comparison with OpenSearch 3.5.
- **Symptom:** a product has the `keyword` tags `waterproof`, `sale` and `new`. OpenSearch ranks the only other waterproof product first, with 0.94 against 0.14 for each of ten rows with the two common tags. Freshdex gives those 2 and it 1, so it is the last hit and misses the first page. That breaks QUERY-1, and no page lists the difference. With the tags in a `text` field the order is right. 0.3.0 has the bug.

  A fuzzy query on a keyword has the same constant score if it allows no edit, as `AUTO` does for one or two characters: `hp` scored 1.0 instead of 0.95, and `5` 1.0 instead of 1.6. So has a keyword under a query's `analyzer` with several tokens at one position.
- **Cause:** `create_term_query` in `phases/more_like_this.rs` uses `Query::Terms` for a keyword, which scores 1 like the `term` query. Lucene's `MoreLikeThis` builds plain term queries, which BM25 scores. `match_field` in `search/text_query.rs` also falls back to `create_term_query` if `Fuzziness::create_query` allows no edit. "Fuzzy keyword omits exact match" already has the statistics of a keyword.
- **Fix:** such a keyword is a fuzzy query without edits, which shards already score by BM25. So are a fuzzy keyword that is too short for an edit, and one with `fuzziness: 0`. Below cluster version 5 they remain terms with the score 1, which all nodes compute alike. Synonyms on a keyword stay in "Rare differences of text queries".
- **Rejected:** a score from the gateway's lookup, which has the number of rows but not of those with the field.
- **Cost:** each such clause counts the rows with the field, and reads all values if a row has several. That was not measured.
- **Test:** `test_similar_keywords.py`.
