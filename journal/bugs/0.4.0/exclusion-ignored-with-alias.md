# A search read an excluded index through an alias

**Found by** the reports tester.

**Symptom.** `shop-*,-shop-old` returned the rows of `shop-old` if it had the alias `shop-all`. Listings omitted the index.

**Cause.** Searches evaluated the patterns for each name of an index, and listings for each index. Alias actions, snapshots and the health had further copies.

**Fix.** `select_names` in `catalog/patterns.rs` decides for all of them, and `resolve_patterns` adds the key's patterns and the request's options. As in OpenSearch 3.5, excluding an alias by its name removes only that name, and any other matching exclusion removes the index.

**Rejected.** Copying OpenSearch completely. It reads `shop-old` for `shop-all,-shop-o*`, and all rows of an index whose only matching alias is filtered and excluded.

**Test.** `exclusion_removes_an_index_that_an_alias_has_selected` in `cluster_processes/index_sets.rs`, and four expressions in `index_set_cases.py`.

**Cost.** Outside of searches, `shop-*,-shop-all` no longer removes the indexes that `shop-*` matches by name.
