# `exists` ignored a stored child, so a deletion removed its row

- **Found by:** the suspects tester.
- **Symptom:** `must_not: exists image` matched a row with `image.url`, which had `store: true` and neither an index nor doc values.
- **Cause:** `exists` dropped the unsearchable children of an object or a pattern.
- **Fix:** such an `exists` is a 400 that names the child, unless a searchable multi-field stands for it. No index has the answer. From the other listed differences, `minimum_should_match` beside `operator: and` is now a 400 in a change by query, because OpenSearch changes no row.
- **Fixed later:** [`-0.0`, scores and `max_expansions`](change-selects-uncertain-rows.md), and [bounds beyond the range of a type](change-by-query-accepts-ambiguous-values.md).
- **Test:** `deletion_that_would_select_other_rows_is_refused` in `freshdex/tests/cluster_processes/changed_rows.rs`.
- **Cost:** that `exists` must name the searchable children.
