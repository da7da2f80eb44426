# The upgrade's checklist lacked five changed answers

**Found by** an audit that compared this release with `dd3df4c`. A `_delete_by_query` with the bounds `{"lt": 2, "lte": null}` deleted 2 of 10 rows there, and all 10 now.
A `_source` parameter in the URL, the date pattern `X`, `include: []` and metadata in `docvalue_fields` also answer differently.

**Cause.** Each was changed to follow OpenSearch 3.5, without a row among the changelog's incompatible changes.

**Fix.** The changelog has those rows. The answers are unchanged: ignoring the `null` would differ from OpenSearch, with which `query_cases.py` compares such ranges.
A row in the changelog alone would still let an unchanged program delete every row, so a change by query with such a range is a 400.
The spellings audit found that this missed a key that changes whether a bound is inclusive: `{"lt": 2, "include_upper": true}` deleted one more row. That is now a 400 too.

**Test.** `change_by_query_refuses_a_null_that_cancels_a_range_bound` failed before the fix.

**Cost.** Such a program must omit the `null`. Until then its changes fail, and its searches lack the bound.
