# Pages of one `knn` query repeated and skipped rows

The queries tester found it: 2 of 30 paged queries repeated a row after a merge. In a point in time, 5 of 200 queries later proved to change
during writes.

**Cause.** Each page repeats the approximate search. The training that follows a merge changes which neighbors it misses: 36 of 200 results
changed on 20,000 random vectors, and none by the merge alone. A point in time keeps its quantizer, but shares the growing memtable, whose
entries steer the probes and the choice of the plan.

**Fix.** For points in time only: the node that holds one caches the rows of its clauses (`gateway/neighbor_cache.rs`). No message changes.
Hiding later entries from the search would not suffice, because the estimates of the filter's indexes grow too.

**Remainder.** Without a point in time, a page names no earlier page and may reach any node at any time, so no cache can serve it. Its rows
would have to depend on the live rows alone, which no trained index provides. Exact search does, and was measured: 26 ms instead of 0.22 ms
for `k: 100` on 500,000 vectors of 32 dimensions (development build), growing with the row count. Any request with `size` below `k` can be a
first page, so that would remove approximate search for most users.

**Test.** `point_in_time_keeps_its_neighbors_during_writes_and_merges` in `cluster_processes/ranking.rs`.
`known_issue_neighbors_change_with_a_merge_outside_of_a_point_in_time` shows the remainder.

**Cost.** In a point in time, the first search of a clause takes one more round trip, and the cache up to about 0.6 MB. A clause that 1,000
others or 50,000 rows have evicted is searched again.
