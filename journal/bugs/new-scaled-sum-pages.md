# Paging by a large `scaled_float` sum never ended

The clients audit found it: with `mode: sum` near 1e14, `search_after` returned the same rows forever.

**Cause.** Rows sorted by the exact integer sum, but a hit shows a double, which read back as a lower integer.

**Fix.** A row sorts by the value that its shown sum reads back as. A cursor beyond the type's range saturates like the sum.

**Test.** `pages_by_a_large_scaled_sum_have_each_row_once` in `cluster_processes/ranking.rs`.

**Cost.** None.
