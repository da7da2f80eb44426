# Freeing deleted files gradually

## Problem
At the full peak, a UDP echo to a node stalled for 100-250 ms every few seconds, while requests inside the node did not. That had been put down to the
links. But the stalls did not follow a node's traffic, pacing did not remove them, and they vanished without flushes and merges.

## Cause
Four idle VMs timed a request to a fifth every 4 ms, while each handled a file of 400 MB:

| Step | Its duration | Total of the round trips above 20 ms |
|---|---|---|
| Write a new file | 1.5-2.2 s | 0 |
| `fsync` | 0.1-0.3 s | 0 |
| Delete it, and watch for 8 s | 0.1 s | **162-218 ms** |
| Overwrite an existing file | 0.1 s or less | 0 |

So fresh memory is over 15 times slower to write than used memory, and freeing it stalls the network. Both fit a hypervisor that takes free pages back on the thread that also
serves the network device; that was not traced. A second deletion, watched for only 4 s, showed no stall. Write-back was the first guess, and was wrong.

## Options

| Option | Verdict |
|---|---|
| Overwrite deleted files in place | Sizes differ by three orders of magnitude and are not known in advance |
| One arena file with extents | It needs its own allocation map, which must survive a restart |
| Truncate at a fixed rate | The pages would still sit free, and be taken back |
| **Truncate a deleted file by the size of each new write** | Built. The cache stays at its recent peak size, and shrinks after 90 s without that demand |

## Result
The set-up of [busy-threads](busy-threads.md), with three cycles of 60 s on and 40 s off. The ranges are over the 10 s phases of a cycle, without the first one after switching off, which frees the whole queue.

| | Write p50 | Write p99 | Keyword p50 | Keyword p99, ms |
|---|---|---|---|---|
| Freed at once | 150-171 | 212-262 | 17-19 | 47-82 |
| Gradually | 127-142 | 186-231 | 14-16 | 36-67 |

In that first phase the p99s were 386 and 180 ms. 

## The allocator's purge
It frees memory in the same way, once a minute. In two runs at the full peak, the two seconds after it had a mean write p99 of 421 and 296 ms, against about 220 in the others, and one
node answered nothing for 0.5 s. The memtables took the memory back at once, for 0.1 cores of page faults. A process that uses half a core now purges every 15 minutes. Purging
gradually would be better, but mimalloc has no call for a part of its free memory.
