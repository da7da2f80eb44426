# A `scaled_float` histogram disagreed with the range queries of its edges

The queries audit found it: with `interval: 33.333`, the price 33.33 was in the first bucket, but matched `gte: 33.333`.

**Cause.** A query rounds a bound to the nearest scaled integer, and the histogram rounded its keys up.

**Fix.** A value is in the last bucket whose key rounds to at most that value. This also holds for intervals below the field's precision.

**Test.** `scaled_histogram_agrees_with_the_range_queries_of_its_edges` in `cluster_processes/ranking.rs`. OpenSearch is no reference here:
see "Edges of buckets" in docs/compatibility.md.

**Cost.** With an interval below half of the field's precision, a value can fall into a later bucket than in OpenSearch.
