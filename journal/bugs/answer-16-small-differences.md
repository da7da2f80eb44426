# Eight unlisted differences from OpenSearch in searches

The queries audit found seven, and the core audit the last: `1M` meant a minute; `bool_prefix` skipped numbers; an empty `phrase_prefix`
matched every keyword; `include_lower` was ignored beside `gte`; `sort` in the URL replaced the body's; `_source` in the URL did not; a
keyword range had no highlight; `minimum_should_match: -0%` required all clauses.

**Cause.** Each parser followed an assumption that the random differential test never exercised.

**Fix.** Each follows OpenSearch 3.5. The comparison widened three: a phrase prefix never searches a keyword, `bool_prefix` also matches
dates and booleans, and `include_lower` overrides only an operator that precedes it. A first version also refused a phrase prefix on an
unmapped field, which the new cases caught. `refresh_interval`, and `gc_deletes` at the creation of an index, still read `1M` as a minute,
so that stored templates keep creating indexes.

**Test.** Each item has a case, which compares with OpenSearch 3.5, and differed before the fix. They are in
`tests/compatibility/query_cases.py`.

**Cost.** A phrase prefix that names a `keyword` field, and a duration of `1M`, are a 400.
