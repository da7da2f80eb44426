# An index was not quarantined if the enforced memory limit exceeded `--memory-mib`

**Found by** the disk audit. A node with `--memory-mib=128` was killed at 512 MiB at each of 8 starts. It was a regression of [an earlier fix](new-kills-quarantine-serving-index.md).

**Cause.** The mark was removed 0.5 s after the heap had passed the configured limit, although the index's open was still growing it.

**Fix.** The 0.5 s start when the index's jobs last held allocations or grew the heap. Growth alone was rejected on paper: a process stalls while the kernel reclaims memory before a kill.

**Test.** `kill_far_above_the_limit_counts_while_the_index_allocates`.

**Cost.** An ordinary kill counts again if the index is busy and the heap has passed `--memory-mib` within the last 5 s. A kill over 5 s after that did not count. [A later fix](new-unenforced-memory-limit.md) addresses both.
