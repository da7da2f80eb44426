# A store that is equally slow for all nodes replaces owners (open)

**Found by** the faults tester. With reads of 2 s, a drain paused writes for 18.5 s instead of 8.4 s. With uploads of 12 s, owners changed 24 times in 55 s.

**Cause.** The replacement of owners with [blocked takeovers](outage-05-takeover-without-reads.md) or [stalled uploads](outage-21-bounds-under-load.md) does not compare the nodes.

**No fix has been tried.** The earlier fix stays, because without it a blocked owner stops the index for as long as its fault lasts.

**Test.** `known_issue_equally_slow_reads_restart_a_takeover`, `known_issue_equally_slow_uploads_replace_owners`.
