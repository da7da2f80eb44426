# Two ordinary kills quarantined an index that its node was serving

**Found by** the history audit. A node with `--memory-mib 128` and a heap of 200 MiB was killed twice, each time 1 s after it was green. Its index then stayed red.

**Cause.** Each open crossed a limit that nothing enforced, and the [mark](limit-03-memory-quarantine.md) stayed for 5 s, however far the heap exceeded the limit.

**Fix.** The mark is removed once the heap has been over 1/16 above the limit for 0.5 s. Removing it at once was rejected on paper: a watchdog that polls lets a heap overshoot.

**Test.** `kill_far_above_the_limit_counts_only_if_it_is_prompt` failed before the fix.

**Cost.** The kills of a watchdog that takes longer do not count. An ordinary kill within those 0.5 s, or within 5 s with a heap within 1/16 of the limit, still counts, because it looks the same as enforcement.
This fix caused [a crash loop](new-shared-machine-crash-loop.md), so the 0.5 s now start only when the index is idle.
