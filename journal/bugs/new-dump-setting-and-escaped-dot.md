# `replication.type` was refused, and `filter_path` ignored an escaped dot

The clients audit saw elasticdump fail to copy settings from OpenSearch 3.5, and `a\.b` select nothing.

**Cause.** The setting was unknown, and patterns were split at every dot.

**Fix.** The setting is accepted without effect, and a backslash escapes a dot.

**Test.** `list_dump_requests` in `tests/compatibility/client_cases.py`. Both inputs differed from OpenSearch before the fix.

**Cost.** None.
