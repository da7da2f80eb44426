# An alias swap committed a bulk's items for one index as two batches

Found by the catalog audit. A bulk indexed a key through `shop` and deleted it in `shop-2`, while the alias moved to `shop-2`. The key remained.

**Cause.** The batch for `shop-2` committed while the alias's batch waited for a new field. That one was then parsed again, now for `shop-2`.

**Fix.** A bulk commits nothing until all its indexes exist and have their fields, and groups its items again after each such change. If the
alias still moves between two of its commits, to an index that has had its batch, the alias's items get 503.

Rejected: writing them to the alias's former index, which a migration may have copied or deleted by then; and committing the batches of
aliases first, which doubles the latency and does not cover two aliases that trade indexes.

**Test.** `bulk_has_one_batch_per_index_and_true_statuses_under_random_catalog_changes` mixes bulks with swaps, deletions and creations. It
also fails with only the first half of the fix.

**Cost.** A bulk that creates an index or a field parses its other indexes' items again, and commits them later.
