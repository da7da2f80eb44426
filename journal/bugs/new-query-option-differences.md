# Small differences from OpenSearch in query options, one of which deleted every row

**Found by** the client audit; `dd3df4c` has them too.

| Input | Wrong result | Fix |
|---|---|---|
| `must_not` of `ids` with `null` or an empty id, or of an empty `dis_max`; `slice: null` | `_delete_by_query` deleted every row | 400, as in OpenSearch |
| A fuzzy `match` on a `keyword` | `max_expansions` was ignored | It takes the most similar keywords of live rows. Only if the dictionary has more than the limit, one more pass over the matches finds those |
| `multi_match` names a field twice | The boosts multiplied | The last boost of a pattern counts |
| `docvalue_fields` in the URL and the body | Only the URL's counted | Both count |

**No bug.** Two further differences follow from the manual, which now lists them. `exists` on an object skips a child that is not searchable, also if it has `store: true`.
An exclusion in `filter_path` keeps empty arrays and objects; dropping them would break programs that read `hits.hits`, and give users nothing.

**Test.** 14 new requests of `tests/compatibility/query_cases.py` differed from OpenSearch 3.5 before the fixes.

**Regressions.** The fields audit found three in the limit of fuzzy keywords. OpenSearch applies none to a field with `index: false`, and ranks the empty keyword last; `query_cases.py` has both.
Old and new replicas also counted different rows, so the limit starts with cluster version 3 (`max_expansions_of_a_keyword_applies_only_if_the_budget_enables_it`).
A `lenient` match of an empty `_id` had become a 400 too. It matches nothing again, as in OpenSearch (`query_cases.py`).

**Scores of several fuzzy words** are no bug. Of 300 random queries, 37 had other scores than in OpenSearch, and all had the same hits. In all 300, each score equalled the sum of OpenSearch's own scores for the single words. The manual lists the difference.
