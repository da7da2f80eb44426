# Pages of one `knn` query repeated and skipped rows

The queries audit found it: 2 of 30 paged queries repeated a row after a merge. In a point in time, 5 of 200 queries later proved to change
during writes.

**Cause.** Each page repeats the approximate search. The training that follows a merge changes which neighbors it misses: 36 of 200 results
changed on 20,000 random vectors, and none by the merge alone. A point in time keeps its quantizer, but shares the growing memtable, whose
entries steer the probes and the choice of the plan.

**Fix.** For points in time: the node that holds one caches the rows of its clauses (`gateway/neighbor_cache.rs`). No message changes.
Hiding later entries from the search would not suffice, because the estimates of the filter's indexes grow too.

**Second fix.** The first attempt assumed that no cache can serve a page without a point in time, because it may reach any node. But the query
vector can choose the replicas. A request that can be one of several pages goes to those, and searches its clauses in a phase of their own.
A replica caches the candidates for as long as its shard has the same version and epoch (`freshdex-query/src/candidate_cache.rs`). No message
changes. The reproduction went from 2 of 30 queries to none.

Such a request takes one more round trip, is not hedged and can cross zones: the median for `k: 100` and `size: 10` on 100,000 vectors rose
from 0.96 to 1.66 ms (development build, loaded machine). A bare `knn` query whose `size` covers `k` is unchanged.

**Remainder.** Pages can still differ if a merge comes together with an eviction, a restart or another replica. No bounded cache prevents that, because a
page may come at any time. The rows would have to depend on the live rows alone, which no trained index provides. Exact search does, and was
measured: 26 ms instead of 0.22 ms for `k: 100` on 500,000 vectors of 32 dimensions (development build), growing with the row count. Any
request with `size` below `k` can be a first page, so that would remove approximate search for most users.

**Tests.** `point_in_time_keeps_its_neighbors_during_writes_and_merges` and `knn_pages_agree_across_a_merge_and_through_any_node` in
`cluster_processes/ranking.rs`. `known_issue_knn_pages_differ_across_a_merge_and_a_restart` shows the remainder.

**Cost.** In a point in time, the first search of a clause takes one more round trip, and the cache up to about 0.6 MB. A clause that 1,000
others or 50,000 rows have evicted is searched again.

**Third fix.** The pages audit found that any new field emptied the cache, whose key had the schema version. A clause names its fields by id, so
the key does not need it; the test of three nodes now adds a field.

**Fourth fix.** A filter with an unrounded `now` differs on each page, and missed the cache. The key now has the rows that a filter on a date matches,
instead of its values. Each such paged or combined search therefore evaluates its whole filter once more (not timed). The test is
`knn_pages_with_now_agree_across_a_merge_while_the_same_rows_match`.

**Why the remainder gets no error.** A later page names nothing of its first one. Let client A read its first page before the merge and the loss
of the cache, and client B after both. Their requests for the second page are the same bytes, and find the same state. A needs the old candidates
or an error, and B the new ones. Three partial rules were considered and not built:

| Rule | Why it is worse |
|---|---|
| Fail a later page without cached candidates | It refuses a valid query that starts at `from`, and still answers A wrongly once B has filled the cache |
| Fail it only if a merge has followed the shard's last write | That is the lasting state of any index after a load, so the same valid query is refused, and B still hides the case from A |
| Search paged clauses exactly in a small index | The pages would always disagree with the same clause in one response wherever that misses a neighbor |

**Why it gets no right answer either.** After the loss of the cache, the second page is computed from the query and the store alone. To agree with a
first page from before the merge, one of these must hold, and there is no other input:

| Condition | Consequence |
|---|---|
| The store has the first page's candidates | Each search that can be a first page waits for a PUT, and its object stays until the next write, without a bound on their number |
| The store still has the searched files and quantizer, and replicas use them until the next write | An index that is loaded and then only searched never gets its trained index, and a forced merge has no effect |
| The candidates do not depend on the files or the training | That is the exact search measured above, or an index that needs no training, which this engine lacks |

A point in time is the request that names its first page, and it has no such case.

**A flaky test.** The tests took their "untrained" answers while merges ran. On a busy machine the periodic flush and the training came first, which
a delay of 16 s reproduced. They now pause merges until the forced one.
