# The range aggregation's edge cases skipped `integer`

The code review found that c7100f4 had excluded the whole type from the comparison with OpenSearch.

**Cause.** OpenSearch omits the highest `integer` from an open range, and truncates a fractional edge. Both are documented differences; the
exclusion was wider.

**Fix.** `list_searches` in `tests/compatibility/edge_cases.py` compares every `integer` edge except `7.9`, with an explicit upper edge.

**Test.** The restored cases pass, so no bug was hidden.

**Cost.** None.
