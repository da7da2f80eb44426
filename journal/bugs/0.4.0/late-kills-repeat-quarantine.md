# Late kills repeated the retry of a quarantined index without end

- **Found by:** the nodes audit of an earlier release, as the remainder of [a crash loop](../new-memory-retry-crash-loop.md).
- **Symptom:** other indexes keep the heap above `--memory-mib`, and a watchdog with a higher limit kills the node over 5 s into the retry. The node was killed three times in each cycle.
- **Cause:** such a kill leaves no mark, so it looks like an ordinary one, and it reset the crash count. The earlier attempts tried to tell the two apart by one process's samples, which are equal.
- **Fix:** the repetition is the evidence. The marker remembers a retry that was killed, and a second one makes the quarantine permanent. A clean stop, or 10 minutes with the index open, clears that.
- **Test:** `second_retry_with_a_late_kill_makes_the_quarantine_permanent`. It replaces the expected failure, which required a permanent quarantine after the first late kill, and so contradicted `quarantine_for_an_unenforced_limit_ends_by_itself`. A real watchdog was not tried.
- **Cost:** the loop ends after six kills. So do six ordinary kills, if four of them come while the index grows the heap past `--memory-mib`, and none after 10 minutes of uptime.
- **Still open:** three ordinary kills that each hit such a growth. [No rule can tell them from a watchdog's](../new-unenforced-memory-limit.md). Retries with growing delays would free the index, but would let it kill a node under a watchdog without end.
