# Rare differences of text queries (open)

- **Found by:** the fixer of "query analyzer skips numbers", by a comparison of 7,200 random queries with OpenSearch 3.5.
- **Symptom and cause:**
  1. Synonyms on a keyword score 1. Lucene scores them by BM25 as one term, with the highest of their frequencies.
  2. `cross_fields` with an `analyzer` blends the frequencies of `true` or `false` among the text fields and among the booleans. OpenSearch blends all of them.
  3. A `minimum_should_match` of 2 is ignored for one word with a synonym of several words. OpenSearch applies it to that one clause, and finds nothing.
  4. `simple_query_string` with `analyze_wildcard` and an `analyzer` skips numbers and dates for a prefix of several tokens. OpenSearch searches them for all but the last token.
  5. `more_like_this` applies the documents of `unlike` also if `like` has only texts. OpenSearch then ignores them.
- **Attempt:** a fuzzy query without edits gives case 1 the right score only for the commonest synonym, and ranks the rarer ones above it, so it was removed again. Cases 1 and 2 need a new form of query between nodes, and those were frozen for this release. No fix of the other three was tried.
- **Test:** `test_open_text_queries.py`.
