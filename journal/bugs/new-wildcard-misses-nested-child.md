# A deletion by query ignored a nested field's child behind a leading wildcard

**Found by** the fields audit. A template had `offers` as `nested` with `include_in_root`. `must_not` of a `multi_match` on `*.seller` deleted a row with a matching `offers.seller`, which OpenSearch keeps. The literal name got 400.

**Cause.** The marker of that [stored-only field](new-stored-only-fields.md) listed no names, so no path matched the pattern. A marker [beyond the limits of a path](new-marker-exceeds-path-limits.md) had the same gap, and also lost its `copy_to` targets.

**Fix.** Such a marker has the property `*`. A search or a change is a 400 if the text before a pattern's first wildcard can start a path below it. It is a property because earlier releases refuse unknown parameters in the marker of a copy source.

**Rejected.** Applying that test to every `nested` field. Without `include_in_root` or `include_in_parent`, OpenSearch does not search the children either, so the 400 would have replaced right answers.

**Tests.** `leading_wildcard_covers_the_unlisted_children_that_a_search_of_the_root_would_see` and `round_trip_of_a_mapping_keeps_the_guards_of_its_markers`. Both failed before the fix.

**Cost.** In an index with such a field, each pattern with a leading wildcard is a 400, except for `*` in a search. That includes a field that inherits `dynamic: false`, because the parent's value can change.
