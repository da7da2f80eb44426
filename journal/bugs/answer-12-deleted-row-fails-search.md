# A deleted row made `field_value_factor` fail a valid search

The queries audit found it: after one delete, a search was a 400 that named the document `[]`.

**Cause.** The text scan computes score bounds before it checks liveness and filters. A flag suppressed errors there, but did not reach a
`min_score` filter within the scorer. A live row that the query's filter excludes failed in the same way.

**Fix.** The budget, which records the error, suppresses it for the whole computation of bounds. The flag is gone. In any plan, a row that
does not exist fails no search.

**Test.** `only_a_match_can_fail_a_score_function` in `cluster_processes/ranking.rs`.

**Cost.** None.
