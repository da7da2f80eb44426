# A `_source` filter hung apply, and blocked or killed a node in a get

**Found by** the limits audit. One update with `_source_excludes=*secret*` on a 1 MB row stopped its index, also in every replay. A get of 990
nested objects exceeded 3 GiB, and an `_mget` held an HTTP thread for 15 s.

**Cause.** The filter built each value's whole path, and matched it and all of its ancestors again, also for each array element. Fetches had no budget.

**Fix.**
- Each pattern keeps its progress along the path (`source_filter/matcher.rs`), and all levels share one path buffer. A key is matched once, and an
  array element not at all. The output is identical, so a WAL that hung now replays.
- Fetches charge the parse of a partly kept member to the query's budget before they start it, and each key's matching. They leave the HTTP thread, and end with 504.
- The remaining cost is key bytes times wildcard patterns. Semantics version 3 charges it to the shard's amplification, and a new update has at most
  64 wildcard patterns of 4,096 bytes in all.

One automaton for all patterns was considered and not built: its states can grow exponentially, and its simulation has the same product.

**Tests.** `long_path_is_matched_once_for_all_values_below_it` did not end within 10 s before the fix, and its file takes 0.5 s now.
`output_equals_that_of_matching_every_whole_path` passes on the old and the new code. `source_filter_within_a_large_member_obeys_the_deadline` and
`update_with_too_many_wildcard_patterns_is_not_logged` cover the rest. The get of the second reproduction now peaks at 84 MiB.

**Cost.** The limit on an update's patterns. Speed was not measured.
