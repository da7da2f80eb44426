# Five unlisted differences from OpenSearch in writes and reads

The core and clients audits found them. `""` in a number did not get its `null_value`. A request's `dynamic_templates` preceded those of an
`_index_template`. A nested `_source` filter turned half of a surrogate pair into U+FFFD. A bulk to an alias without a write index failed as
a whole. A change by query ignored `ignore_unavailable`.

**Cause.** No case of the differential test had these inputs. The filter parsed values into Rust strings, which cannot hold such a half.

**Fix.** Each follows OpenSearch 3.5. The `null_value` and the filter of an update's response apply from semantics version 3, so existing
logs replay as before. Older rows with `""` stay unindexed until they are written again.

Two further differences were left at first, and [fixed later](new-remaining-small-differences.md).

**Test.** `tests/compatibility/client_cases.py`; each of the five differed before the fix.

**Cost.** None.
