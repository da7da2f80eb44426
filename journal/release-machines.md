# Release 0.3.0 on separate machines

## Questions

One machine with 32 cores holds neither 60M rows with standbys nor a network between the nodes, so it leaves these open:

1. Does the full peak run for 20 minutes without a refusal, within the service levels plus four times (writes) and twice (searches) the p99 of a UDP echo?
2. At that load, is the cluster green within 5 minutes of a power loss, and of the replacement of a destroyed machine? Release 0.2.0 never was.
3. Does the history checker find anything meanwhile?

The smallest cluster for them is the peak's own: 8 nodes of 8 cores, 10 stores of 2 cores for 100 GB on disks of 24 GiB, and 4 load generators of 4 cores.

## First run

`df03b4b8`, built without LTO. A UDP echo between the nodes had a p50 of 3.7 ms and a p99 of 28 ms, so the limits were 213 ms for writes and 77 ms for searches.
The rows loaded in 391 s without an unhealthy node, where 0.2.0 had nine verdicts.

| Period | Write p99 per window, ms | Keyword p99 per window, ms | Refused |
|---|---|---|---|
| The first 10 minutes, while the files grew from 15 to 21 GB a node | 161-389 | 66-295 | none |
| The next 9.5 minutes | 224-1,376 | 98-578 | 2,887 searches, in four bursts |

The nodes used 26.7 cores, of which the exact scans that measure recall took 2.5. No answer was wrong, and recall was 0.98.
After 1,180 s one store's machine was lost, which ended the run. Three causes were found:

| Finding | Evidence | Change |
|---|---|---|
| **The page cache kept the files that were also copied into memory.** A node had 7 GB of heap, 12 GB of copies and 9 GB of mapped vectors, and 0.3 GB free | Below | The pages of a copied file are evicted while any other file has no copy |
| **The workers of an exact scan took every query slot.** They run in `SCHED_IDLE`, so during a burst or a disk read they could not pass a slot on. Keyword and vector searches that needed one were shed, on nodes that were 40% busy | Only those two classes were refused. The cause is from reading the scheduler, and a unit test shows the blocked slots | Workers leave a quarter of the slots free |
| **Health stayed green** while the lost store failed every write. The lease was on another store, and no node was worse than the others | | A PUT that is 10 s old makes health yellow |

## Second run: eviction, and faults

`787c2bce` on the same machines. On four nodes, a script evicted the pages of the copied files every second. The figures are per node, over four minutes with 21 GB of files:

| Nodes | Direct compactions | Stalled on memory | Pages read again | Free memory |
|---|---|---|---|---|
| Four without eviction | 392-498 | 1.6-5.4 s | 1.2-1.8M | 0.3-0.6 GB |
| Four with it | 0 | 0 | under 2,000 | 2.6-4.6 GB |

The wrong guess was that the kernel evicts unmapped pages first, and so needs no advice. A write waits for all owners, so this run cannot show the gain in latency.

| Fault at the peak, to an owner | Green after | Writes waited | Failed, of 250,000 writes and 15,000 searches a second |
|---|---|---|---|
| Power loss, and a restart after 8 s with an empty page cache | 47 s | 2.4 s | 11,800 writes; 45,600 searches, 5% of those in that minute |
| The machine is destroyed, and an empty one starts 50 s later | 147 s after that start | 2.4 s | 18,300 writes; 7,200 searches |

The generators sent requests through the faulty node too. Most searches failed while one replica had all reads of its shard, which probably saturates a machine of this speed.
The cache's disk was synced before the restart, so that fault lost no unsynced file. The history checker found no violation in 108,293 operations, and the benchmark no wrong answer.

## Third run: the fixes

The first run was cut short and preceded both fixes, so question 1 is still open. It needs the same cluster for half an hour.

Thirty-two machines were not run. That run was to follow the targets for 64 and 256 local nodes, and [those are missed](many-nodes.md).

`aa8dc277` with LTO ran on new machines, whose hosts were busier: they took up to 41% of one node's CPU time for a minute, and the UDP echo had a p99 of 68 ms.
The limits were therefore 370 ms and 155 ms. **The target is missed.**

| | First run | Third run |
|---|---|---|
| Windows with a write p99 within that run's limit | 10 of 40 | 20 of 40 |
| Write p99 of the run; keyword p99, ms | 737; 161 | 836; 561 |
| Refused, apart from the lost store | 2,887 searches | 0.12% of the writes, 0.08% of the searches |
| Busy cores | 26.7 | 24.2 |
| CPU per keyword search; per `knn` search, µs | 1,448; 2,715 | 1,074; 1,883 |
| Direct compactions per node in 20 minutes | About 2,200, at the second run's rate | 25-526 |

All but 18 refusals fell in the eight windows in which a node was marked unhealthy for slow pings. Those were the three nodes whose hosts took 18-41% in some minute; the others lost at most 7%.
An unhealthy node refuses writes, and its shard's other replica then has all reads. The second run, on quieter machines, refused one search in 12 minutes.

The two runs are on different machines, so they do not show what the fixes gain in latency. The node evicts a file's pages at growing intervals, and leaves more compactions than the script did.
Not tried: keeping a slow node's gateway open, and a third replica.
