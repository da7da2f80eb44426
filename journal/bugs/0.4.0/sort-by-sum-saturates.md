# A sort by `sum` treated all sums above 2^63 as equal

- **Found by:** the audit of the listed differences.
- **Symptom:** rows with sums of 1.2e19, 1.6e19 and 1e19 tied. OpenSearch overflows, and sorts them below 1.
- **Cause:** a sort value has 64 bits, and the sum was clamped.
- **Fix:** such a sum fails the search with 400. An exact order would need 128 bits in sort values and cursors, which OpenSearch's clients cannot pass back.
- **Test:** `test_sort_by_sum_exceeds_long_range` in `test_rankings.py`, which failed before.
- **Cost:** the search also fails if that row would not have been among its hits.
