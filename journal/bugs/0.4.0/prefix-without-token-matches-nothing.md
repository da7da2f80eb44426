# A prefix without a token matched nothing in `query_string`

**Found by** the clients tester.

**Symptom.** With `analyze_wildcard`, `The* AND North*` had no hit under an analyzer with stop words, and a delete by query of its negation removed every row.

**Cause.** An empty list of tokens became `match_none`, where OpenSearch omits the clause.

**Fix.** `query_string` omits a prefix that has no token in any of its fields. `simple_query_string` keeps `match_none`, as OpenSearch 3.5 does. An unmapped field among `fields` no longer keeps such a prefix, or a plain stop word, from being omitted.

**Test.** `list_empty_prefix_requests` in `query_cases.py`.

**Cost.** None.
