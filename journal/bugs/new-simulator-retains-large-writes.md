# Seeds with large writes exceeded the simulator's memory limit

**Found by** runs of new seeds: 4014391 and 5015775 exceeded the watchdog's 1,152 MiB.

**Cause.** In the simulator, by a heap profile. A large write adds 700 deletes with a key of 500 bytes to each of its shards. In seed 4014391, the history held 360 MiB of those operations.
The store kept every WAL segment for the checker, in the sender's buffer with its spare capacity: over 600 MiB. The five copies of the store share their objects.

**Fix.** The operations share one key. The store records when each part of a write became durable instead of keeping the segment, and copies each object to a buffer of its size.
The seeds now peak at 938 and 479 MiB in a debug build. Most of the rest is live objects of the store and the nodes' batches. The limit, the workload and the checks are unchanged.

**Failed attempts.** Neither the copy alone nor the other two changes alone brought seed 4014391 below the limit.

**Test.** `seed_with_large_writes_to_many_shards_stays_below_the_memory_limit` runs the command that failed.
