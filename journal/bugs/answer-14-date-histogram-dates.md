# `date_histogram` misread `missing` and `extended_bounds`

The queries audit found that a numeric `missing` of an `epoch_second` field put rows in 1970. The core audit found bounds that were one
day off under a `time_zone`.

**Cause.** A separate parser read every number as milliseconds, guessed from the punctuation whether a text had an offset, and evaluated
date math in UTC.

**Fix.** The parser of all other dates takes a time zone. The matching format says whether a date has an offset, and each step of date math
runs in the zone. The comparison showed two rules of OpenSearch that are now followed: an epoch time counts as local, and a `basic_date` as
UTC. The pattern `X` now writes `-05`.

One difference in spelling remains: for `date_time_no_millis`, OpenSearch writes the zone's name in `key_as_string`, and Freshdex its
offset.

**Test.** `list_date_searches` in `tests/compatibility/query_cases.py` compares with OpenSearch 3.5, and differed before the fix.

**Cost.** With a `time_zone`, an epoch time in `missing` moves by the zone's offset, as in OpenSearch.
