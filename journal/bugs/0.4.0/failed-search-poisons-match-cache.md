# After one search had failed, later sorted searches omitted rows

**Found by** the histories tester: a search whose second sort key was a script got 400 on the newest rows. Later searches without a script omitted those rows, and a sorted delete by query removed others.

**Cause.** A failing script only marks the budget, and the ranker drops the rest of its batch. If that was the last batch, the search stored its hits in the shard's `MatchCache` as all matches of a range, and reported the error afterward.

**Fix.** The only function that writes to that cache first fails if the budget has. That also covers the deadline, the memory limit, and the refresh of a cached range.
The other shared caches were read and need no change: a zone index is built from cells and is dropped on a failed charge, and the candidates of `knn` are stored from successful replies only.

**Test.** `test_failed_script_sort_caches_no_matches` in tests/known_issues/test_failed_searches.py.

**Cost.** None.
