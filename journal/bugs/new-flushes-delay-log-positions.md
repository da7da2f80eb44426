# Flushes kept a node from proving the loss of a log's end

**Found** from an audit's untried lead, that `read_cache` runs on the threads of urgent flushes.

**Cause.** The lead feared for the flushes, but a job opens only a file of 32 bytes. The opposite order does harm: a claimant waits 250 ms for the other nodes' log positions, and the job queued behind flushes and opens.
The takeover then sealed a log whose loss that node's cache proved.

**Fix.** Marker files are opened on the threads for disk reads.

**Test.** `cache_of_another_node_proves_the_loss_of_a_log_end` now delays that node's urgent flushes by 1 s. Before the fix, the shard was green in 4 of 4 seeds.

**Cost.** None was measured. A node whose disk needs over 250 ms still does not answer in time.
