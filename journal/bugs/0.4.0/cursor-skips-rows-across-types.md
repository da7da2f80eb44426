# `search_after` skipped and repeated rows over several indexes

**Found by** the search tester.

**Symptom.** With `price` as a `long` in one index and a `float` in another, pages skipped rows or never ended.

**Cause.** The merge compared exact values, but each index coerced the cursor to its own type, and wrote floats and missing values in its own spelling.

**Fix.** `search/common_cursor.rs` writes the values of such a key exactly, in a common type. An index that cannot represent the cursor continues after its last earlier value, with a cursor that omits the later keys. Shards accept that from cluster version 5; before, the request gets a 400.

**Rejected.** Refusing mixed types, which dynamic mapping produces in ordinary use.

**Test.** `pages_over_different_numeric_types_have_each_row_once` in `cluster_processes/index_sets.rs`: all pairs of seven types.

**Cost.** With mixed types, a `float` shows all its digits, and a missing value is that of `long` or `double`. A cursor beyond 64 bits for a `long` that is not the first key can get a 400.
