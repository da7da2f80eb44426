# A change by query ignored `sort: _score`, and deleted other rows

Found by the clients audit: with `max_docs: 3`, the first three rows were deleted instead of the three best matches.

**Cause.** The search parser turns a lone `_score` key into an empty sort, which the change took for "any order".

**Fix.** The order is free only if the body has no sort, or sorts by `_doc`.

**Tests.** `change_by_query_with_max_docs_selects_the_best_scores`, and a case of the differential test. There is no cost.
