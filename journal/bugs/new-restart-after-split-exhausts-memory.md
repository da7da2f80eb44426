# A restart soon after a wide split exhausted the node's memory

**Found by** the log audit, as a gap in [an earlier fix](new-split-limit-ignores-deletes.md). A shard with 400,000 remembered deletes split into 512 within 700 MiB, and the restart took 2,359 MiB.

**Cause.** Only preloads had a concurrency limit. After a restart, all children allocated 9 bytes per row id of their parent before the first load ended.

**Fix.** All other loads have the same limit, with their own semaphore. The restart now peaks at 1,030 MiB (debug build); the audit measured 965 without a restart.

**Test.** `preloads_and_takeovers_have_separate_concurrency_limits`.

**Cost.** A restart or a failover loads at most 8 shards of 1 MiB or more at a time. The effect on its duration was not measured. Tables below 128 KiB have no limit.
