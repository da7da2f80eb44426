# A kill during the retry of a quarantined index reset its crash count

**Found by** the nodes audit, as a regression of [the retry](new-unenforced-memory-limit.md). With a watchdog above `--memory-mib` and a second index that kept the heap between the two, the node was killed three times every 30 s without end.

**Cause.** A limit explains a kill only for 5 s after the heap has passed it. The retry started later than that, so it set no mark, and an exit without a mark resets the count.

**Fix.** The start of a retry restarts those 5 s.

**Remainder,** [fixed later](0.4.0/late-kills-repeat-quarantine.md). A kill later in that retry still reset the count. A longer period was not tried: in it, a third ordinary kill would quarantine a working index permanently. A `--memory-mib` equal to the watchdog's limit avoids the case.

**Undone attempt.** The 5 s also restarted while the heap first grew through the last 1/16 of its size at the previous kill. The paging audit showed that it was
[worse than the bug](new-late-kill-quarantines-index.md), and that it did not end the loop under a watchdog that polls every second. That one kills a fast open at a larger
heap than a slow retry (793 and 439 MiB for a limit of 400), so the retry never reached that range.

**Tests.** `kill_during_the_retry_counts_although_another_index_exceeds_the_limit` failed before. `known_issue_late_kill_during_the_retry_resets_the_crash_count` showed the remainder.

**Cost.** A third ordinary kill in those 5 s now counts also on a node whose heap was above the option already.
