# `time_zone: "GMT+8"` was read as UTC-8

The queries audit found it: a `date_histogram` counted rows for the wrong day, with status 200.

**Cause.** jiff's `parse_time_zone` reads an unknown name as a POSIX rule, in which a positive offset is west of Greenwich.

**Fix.** `NamedTimeZone::parse_zone_id` accepts Java's zone ids and refuses POSIX rules. It rewrites an offset to `+08:00:00`, because
replicas receive the name, and those of the previous release must read the same zone.

**Test.** `list_date_searches` in `tests/compatibility/query_cases.py` compares with OpenSearch 3.5, and differed before the fix.
`zone_id_keeps_its_offset_when_serialized` checks the name that replicas receive.

**Cost.** POSIX rules such as `CST-8`, and `GMT+8:00`, are a 400, as in OpenSearch.
