# Containing a panic, and a batch that cannot be applied

## Problem
One valid bulk exhausted every node's memory, and did so again at each replay. That amplification is fixed where it arose, but any
later defect in apply would loop in the same way. A panic in a query aborted the node too, and a client's retry then aborted the next one.

## Finding the batch after a crash
The out-of-memory killer runs no handler, so the evidence must exist before the batch starts. None of these options was timed.

| Option | Verdict |
|---|---|
| Catch the panic in apply | Misses allocation failures and kills, and leaves a half-changed directory that queries read |
| A file write around each batch | Two system calls per batch on the path of every acknowledgement |
| A marker only during the replay after a start | Free in normal operation, but it takes three crashes, and cannot tell a crash from an operator's SIGKILL |
| **Two stores per batch into a shared mapping of a cache file** | Built |

- **Counting crashes per shard would be wrong.** A busy shard applies for a large part of the time, so two unrelated kills would often
  quarantine it. The same batch must be interrupted twice.
- **A crash also interrupts other shards' batches**, and a replay repeats much the same schedule. Second attempts therefore run one at a time.
- **Quarantining only the failed shard was not enough.** Under an address-space limit, the two other shards of the same bulk applied their parts
  and then crashed the node in their flushes, 13 more times in a minute. The quarantine now covers the node's replicas of the whole index.
- The marker is local, so a node with more memory still tries. The price is that the batch can crash each node twice.
- It does not notice memory that grows over many batches and runs out in a different one each time, or in a flush.

## Queries
The release profile now unwinds, and the panic hook aborts unless the thread is inside a query. Catching panics per task everywhere was rejected:
a node that has lost its control loop or a maintenance task still answers health checks.

## Which kills count

A stop by SIGTERM or SIGINT is no crash, but one by SIGKILL is. An index is quarantined in the same way if the node is killed twice while that index exhausts its memory: less than 1/16 is free, and the index's opens, writes, flushes or merges
are the main cause of the growth. Other kills and clean stops do not count, nor does a kill after the heap has been over 1/16 above `--memory-mib`, and the index has been idle, for 0.5 s. The first kill is forgotten after 10 minutes of uptime. The node tries again when it starts with over a quarter
more memory, under another release, or without the `.memory` file that the reason names. If something other than the machine or a cgroup limits a node's memory, set `--memory-mib` to that limit.

The node cannot know whether anything enforces `--memory-mib`. If the index exhausted only that, and not the memory of the machine or the cgroup, the node tries it again after 20 s. A third such kill makes the quarantine permanent.
