# No export with `gc_deletes` of 50 days or more

**Found by** the operator audit. Export refused the `4320000000ms` that the server had printed.

**Cause.** `parse_duration` read the digits as a 32-bit integer.

**Fix.** It computes in 128-bit nanoseconds, so every duration parameter takes its documented maximum in every unit.

**Test.** `restore_keeps_the_longest_gc_deletes`. **Cost.** None.
