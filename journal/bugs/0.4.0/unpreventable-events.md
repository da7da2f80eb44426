# Which events no node can prevent

The manual listed five. Each was examined again, now that searches need not continue without the store. None of them follows from a crash, pause, partition or change of owner alone.

| Event | Verdict |
|---|---|
| A clone of a running coordinator's memory | **Preventable at a cost, and not fixed.** It is now listed as an assumption |
| The end of a log is lost with every proof | Impossible to prevent |
| Pages of `knn` without a point in time | Impossible while the search is approximate and a request has no state |
| Both cases of a repeated first `_scroll_id` | Impossible to prevent for that protocol |

**Memory clone.** The [earlier proof](../new-memory-clone-stale-read.md) rested on searches without the store, so it now holds only for `--trust-voters`. By default a clone reads the lease record, and stops at the original's next renewal.
To close that window, the original would have to store a renewal before it publishes each read timestamp. Every write would then wait for a second PUT on one key: 50 ms more at the median in the earlier attempt, and over 1 s on a store with a limit per key.
Two processes with one identity also break the assumption that peers follow the protocol: they share the ids of their batches and requests, so a fresh read would not make them safe. A paused or migrated machine has one copy, and is covered.

**The end of a log.** Take one run in which an owner crashes before it stores segment N, and one in which it stores and acknowledges N, and the store and all caches then lose it and everything later. The next owner reads the same bytes in both.
It must serve in the first run, so it serves in the second. Only a further copy of the data or of its position distinguishes them, and the row covers the loss of that too.

**Pages of `knn`.** A request with `from` or `search_after` does not name the candidates of the earlier pages, and a merge changes which neighbors an approximate search misses. Equal candidates need an exact search, or the files of the first page.
`script_score` is the former, and a point in time the latter. Refusing other pages would break every client that pages without a fault.

**Scrolls.** A client that keeps the first id sends the same bytes for a retry as for the next page, and the node cannot know whether its response has arrived. Either answer is wrong in one of the two runs.
Refusing a repeated first id would prevent the skip, but break the clients that OpenSearch serves without any fault. With the id of the last response, retries are exact.
