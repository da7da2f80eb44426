# Online splits

**Problem.** The shard count was fixed at creation. A split must copy no rows, delay writes by at most 3 s, and fit on a node whose
parent replica of 15M rows fills 16-20 GB of a 24 GiB disk. Opening such a table takes seconds, so it cannot happen while writes wait.

| Option | Result |
|---|---|
| Children follow the parent's stream unfiltered, take its log over, resolve its prepares and then drop the other keys | Rejected on paper. A node applies every write three times and holds three full directories; dropping 7.5M keys falls into the pause; and recovery, status requests and log checks must all span two generations of shards |
| Children follow only their keys, with versions that depend on the log position alone | Rejected: a second version rule in apply, and the amplification limit is still a state of the whole shard |
| Children share the parent's memtables, and log before they have a manifest | Rejected: the marks of dead text entries belong to a memtable. It would save one flush in the pause |
| **The parents close and flush. Children are made of manifests only, and load them in advance** | Chosen. No child ever reads a parent's log, and no batch has participants of both generations |
| New shard ids within the index | Rejected: every table that is indexed by shard id becomes a map, and a 10-bit id ends at 512 shards after splits from 1 |
| **A new index id, with shards `0..n`** | Chosen. A shard is named by both ids, so no name is reused. A split is a replaced definition to gateways, which parse and route again |

## Protocol

The *source* is the index with the parents, and the *successor* the one with the children. Each numbered step is one durable change of the
catalog. With a factor of `k`, child `c` has parent `c / k`, because routing scales the hash by the shard count.

1. **Preload.** The coordinator adds the successor, which no name resolves to. Each child is placed on its parent's nodes, without an owner.
   It links the parent's cached files, loads the rows of its hash range, and then advances to each later manifest by reading only the new
   row records. Parents flush continuously and merge only runs. Nothing durable depends on this step, and a request for the current count cancels it.
2. **Close.** Once the children are loaded and the parents have little to flush, the coordinator marks the source as closed and gives each child an owner.
   - A parent's owner refuses prepares, waits until its own are released, and logs a *final freeze*. The manifest that flushes it is *terminal*.
   - A child's owner waits for the terminal manifest, and creates its own from it with `If-None-Match`: the same files and flush point,
     a hash range, and the ancestors' directories. Its log starts empty.
   - Gateways queue writes. Queries still read the parents.
3. **Switch.** Once every child has an active owner, the successor gets the name. The source leaves the catalog 3 s later. Queued writes and
   queries fail with `OutdatedDefinition` inside the gateway, which repeats them on the successor. The caller gets its answer.
4. Children rewrite their inherited files, all in the same order. The coordinator deletes an ancestor's file when no manifest of the index names it.

## Invariants

1. A terminal manifest holds every operation that the parent ever commits. Its writer had seen the closing and had no pending
   prepare; the conditional PUT shows that no later epoch existed; and every later epoch is assigned in a closed state.
2. The files of a terminal manifest never change, so all children inherit the same ones, and the parent's collector deletes none of them.
3. A batch is in the terminal manifests of all its participants or of none, by the unchanged commit protocol. Every parent stays until the switch, and a flush waits for the index's settled timestamp.
4. The successor takes no write before the switch is durable, and from then on no publication has a definition of the source that a request was parsed with. Until then both have the same rows.
5. A child stamps above its parent's final freeze, and continues its version counter, steady time and row ids. Rows of other hash ranges are free ids on every open, so the liveness rule hides their entries.
6. A preloaded table equals one that is opened from the same manifest.
7. An ancestor's files are deleted only after the switch, when every child has a manifest. A manifest only loses inherited files; one that cannot be read names all. Seals stay.

## Crash points

| Lost | Effect |
|---|---|
| The caller or its gateway | None. A repeated request waits for the same split |
| The coordinator | Its successor finds the step in the catalog. A switch that was not durable is decided again |
| A parent's owner before the terminal manifest | An ordinary failover. The new owner resolves the prepares and logs the final freeze |
| A parent's owner after it | The same. Its final freeze is empty, and changes only the flush point's timestamps |
| A child's owner | The child follows its parent's placement. The next owner claims the child's manifest, or creates it. Without a preloaded table it opens one, and writes wait as in any such failover |
| A gateway's results of a batch, until the switch | The write's outcome is unknown (504) |
| Every node and cache | All of the above, from the store |
| A paused owner of a parent wakes after the switch | Its epoch's seal is still there, or it was the last owner and has closed. Its manifest is gone, so it commits and deletes nothing |
| The index is deleted | Both entries leave the catalog together |

After step 2 a split only moves forward, unless a parent [loses a table file](bugs/0.4.0/lost-table-blocks-split.md).

## Changes while building it

- **The source stays for 3 s after the switch**, hidden and with a new definition version. Removing it in the switch dropped it from
  publications before that was durable, and would have lost the results of batches in flight.
- **A claim resets `is_terminal`.** With a restored older cluster state, a terminal shard would take writes, and a later split would trust the flag.
- **Shards that share a file share its mapping.** The memory budget counted a parent and two children as three copies, and would have paged them out.
- **Rewrites run in lockstep.** A shared file is freed only when every child has rewritten it, so one child alone could add 8 GB to a disk with 6 GB free. The merge
  policy therefore sees no dead bytes in inherited files. One job rewrites them in a common order, at most 512 MiB ahead of their deletion from the store.

## Measurements

Method and results are in [earlier-measurements](earlier-measurements.md#growth).

| Step of the split of 2 shards of 15M rows | Measured | Guessed |
|---|---|---|
| Preloading | 21.6 s, with 8.6 GiB of heap instead of 4.2 | 15-30 s |
| From the closing until the children's owners are active | 0.83 s | 1.2-2 s |
| Write p99 in that second | 1.5 s | 2 s |
| Highest cache size, from 17 GiB at the switch | about 21 GiB | 18 GiB |

The guess for the cache left out that reclamation is deferred while flushes go on. A parent of 20 GiB on that disk was not tried.

Two faults showed that were not the split's own:

| Observation | Cause | Change |
|---|---|---|
| About 35 s after each moved replica was closed, writes waited 1.6 s and searches up to 1.1 s, and one node was marked unhealthy | The timing fits the removal of its cache directory, which freed 10 GB at once ([file-deletion](file-deletion.md)) | Its files go through the deletion queue. Not measured again |
| While four, and in a second run six, empty nodes downloaded standbys, 10% and 6% of the writes failed, and owners were marked unhealthy in turn | Unpaced downloads, 8 per node, collect on the slowest endpoint of the store, where WAL PUTs then wait | A node downloads 2 chunks at once for 3 s after the index's commits lag by 400 ms. In one run with four nodes, nothing failed, the longest write took 1.8 s, and the downloads took 85-98 s instead of 100-112 |

The first version of the directed test for the final freeze missed its seeded defect: the gateway's status request overtook the held prepare and aborted the batch.
