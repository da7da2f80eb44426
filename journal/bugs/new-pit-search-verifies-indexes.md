# Each point-in-time search across nodes verified whole uncopied indexes

**Found by** the store audit. A search took 11.7 ms instead of 1.7 ms.

**Cause.** A replica took every pinned ranking without a prefetch for a scroll.

**Fix.** A search without a prefetch sends `known_results`, if only an empty list, and a scroll sends none. The message format is unchanged.

**Tests.** `search_without_prefetch_does_not_verify_whole_indexes`.

**Cost and remainder.** Searches from a gateway of dd3df4c are still verified, and so is each `knn` clause when a point in time first resolves it.
