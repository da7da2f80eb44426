# `cross_fields` with `zero_terms_query: all` ignored the field's boost

**Found by** a comparison with OpenSearch 3.5, with the apps audit's generator of text queries. With `fields: ["title^3"]`, a text without tokens scored 1 instead of 3, so `min_score: 2` dropped every hit.

**Cause.** Only the clauses of the tokens carried the boosts.

**Fix.** A field that shares its analyzer with no other field of the query boosts that `match_all`. A group of several fields still scores 1, as in OpenSearch.

**Test.** `list_token_requests` in `tests/compatibility/query_cases.py`. Two of its `multi_match` searches differed without the fix.

**Cost.** None.
