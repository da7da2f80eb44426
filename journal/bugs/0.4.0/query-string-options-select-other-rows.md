# `minimum_should_match`, `phrase_slop` and `*` of a query string select other rows

- **Found by:** the clients tester, by a comparison with OpenSearch 3.5.
- **Symptom:** each of these gets 200 with other rows than in OpenSearch, also in a change by query. That breaks QUERY-1. 0.3.0 has all of them.
  1. `query_string` and `simple_query_string` with `minimum_should_match: 2` find nothing for one word that has a synonym or several edge n-grams at its position. OpenSearch finds its rows. So does Freshdex for a word without a synonym.
  2. `query_string` with `type: phrase` ignores `phrase_slop` for words without quotes, so `red shoe` with a slop of 1 misses "red running shoe". With quotes it matches.
  3. `query_string` with `*` and several `fields` misses a row whose text has only stop words, and gets 400 if one of the fields is a number. OpenSearch tests whether a field exists. So does Freshdex with one field.
- **Cause:**
  1. `parse_query_string` applies the minimum to any `Query::Bool`, also to the one that holds the alternatives of a single position. Lucene's synonym query is no Boolean query, so OpenSearch leaves it alone.
  2. `ClauseBuilder::match_words` passes a slop of 0, also if the combination's kind is a phrase.
  3. `Parser::create_leaf` in `query_string/lucene.rs` calls `match_existence` only if `find_only_field` has a result, and otherwise builds a wildcard query.
- **Fix:**
  1. The missing rule was that a query string splits and counts the clauses of Lucene's query, while the builder had already merged, wrapped or dropped them. With `keeps_lucene_clauses` it returns a `bool` exactly where Lucene has a Boolean query, and the tokens are merged after the minimum is applied. That also corrects the leads: `wi-fi` under `default_operator: and`, a lenient number among the `fields`, `cross_fields`, stacked tokens and an analyzed prefix. As in OpenSearch, `query_string` also applies the minimum below a boost.
  2. Words without quotes get `phrase_slop`, and no longer the `quote_analyzer`.
  3. `*` tests the existence of each of the expanded `fields`.

  A lenient phrase of several tokens on a keyword now matches nothing instead of failing.
- **Test:** `test_query_string_options.py`, and `query_string_cases.py` in the differential test; both failed before. Of 3,000 random query strings with these options, 78 had other rows than OpenSearch 3.5 before. About 1% still have other scores, as before; nearly all that were read are phrases or prefixes with synonyms or n-grams.
- **Cost:** the minimum now follows OpenSearch where that is surprising: it is ignored if a second field is searched, and it finds nothing beside `default_operator: and`.
