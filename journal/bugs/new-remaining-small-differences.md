# Small differences from OpenSearch (open)

**Found by** the search tester. The core and clients testers added cases. A `scaled_float` histogram with an interval below half its precision, rounding to the hour in a half-hour gap, `match_bool_prefix` of `True` and a leading line break of `_msearch` agreed with OpenSearch in `dd3df4c`. The others are a later null bound of a range, a scalar for an empty object, null beside a dotted key, `version=-4` before `op_type`, and the displayed default of `gc_deletes`.

**Cause.** Each is local. The histogram takes the last key that rounds to the value, to agree with range queries.

**No fix has been tried.** Two further cases are fixed: a change by query obeys `allow_no_indices=false`, and a `scaled_float` cursor may have spaces.

**Test.** `tests/known_issues/test_requests.py`.
