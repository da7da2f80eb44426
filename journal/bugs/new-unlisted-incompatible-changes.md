# The upgrade's checklist lacked five changed answers

**Found by** a tester who compared this release with `dd3df4c`. A `_delete_by_query` with the bounds `{"lt": 2, "lte": null}` deleted 2 of 10 rows there, and all 10 now.
A `_source` parameter in the URL, the date pattern `X`, `include: []` and metadata in `docvalue_fields` also answer differently.

**Cause.** Each was changed to follow OpenSearch 3.5, without a row among the changelog's incompatible changes.

**Fix.** The changelog has those rows. The answers are unchanged: ignoring the `null` would differ from OpenSearch, with which `query_cases.py` compares such ranges.
A 400 for such a range in a change by query was not attempted.

**Test.** None, because only the documentation has changed.
