# A kill during the retry of a quarantined index reset its crash count

**Found by** the nodes tester, as a regression of [the retry](new-unenforced-memory-limit.md). With a watchdog above `--memory-mib` and a second index that kept the heap between the two, the node was killed three times every 30 s without end.

**Cause.** A limit explains a kill only for 5 s after the heap has passed it. The retry started later than that, so it set no mark, and an exit without a mark resets the count.

**Fix.** The start of a retry restarts those 5 s.

**Second fix.** A kill later in the retry still reset the count. A longer period would let any third kill in it quarantine a working index. But a watchdog kills at the same
heap each time, and the mark has the heap of the last kill. So the 5 s also restart while the heap first grows through the last 1/16 of that size, however late.

**Tests.** `kill_during_the_retry_counts_although_another_index_exceeds_the_limit` failed before each fix; its longer delay was the expected failure.
`late_kill_during_the_retry_counts_only_as_the_heap_reaches_the_size_of_the_last_kill` covers a slow open. Both use synthetic samples; the second fix was not run under a real watchdog.

**Cost.** A third ordinary kill in either period now counts also on a node whose heap was above the option already.
