# An ordinary kill long after a successful retry quarantined an index

**Found by** the paging audit, as a regression of an [attempt to end a crash loop](new-memory-retry-crash-loop.md). Nothing enforced `--memory-mib`. After two kills the retry succeeded.
20 s later, writes raised the heap to its size at the second kill, and a `kill -9` left the index red permanently, in 3 of 3 runs.

**Cause.** The attempt counted any kill near the heap size of the previous one, also after the index had opened.

**Fix.** The attempt is undone. Limiting it to the open was not tried, because it also failed under a watchdog that polls.

**Test.** `ordinary_kill_long_after_a_successful_retry_quarantines_nothing` failed before.

**Cost.** The crash loop is open again.
