# The full peak on separate machines

## Setting

Eight nodes of 8 cores, seven store processes and four load generators, each on its own VM. The VMs reach each other through
user-space UDP tunnels that run on their own cores (0.6 to 0.8 of a core per node at the peak), with a round trip of 2 ms when idle.
They share hosts with other tenants: 1 to 27% of a VM's CPU time was stolen. The current figures are in `docs/performance.md`.

The first run held 250,000 writes/s and 15,000 searches/s for 70 s on about 3 cores a node. The next five minutes of load did not,
and neither did the following attempts. These are the causes, in the order in which they were found. Each observation is one run,
and the network changed between runs, so the gains are not separated as cleanly as on one machine.

## 1. Rows did not fit

A row took about 1,500 bytes before any dead entry, so 15M rows exceeded the 24 GB disk. See `footprint.md`.

## 2. Slow searches always failed

An exact vector search over 60M rows takes more than the 2 s for which snapshots are kept, so its fetch phase found them released
and it started again until its deadline. Options: keep snapshots for the whole query timeout (80 bytes per write for 10 s, always),
pin them between the phases (state and a timeout on every node), or fetch while ranking. The last was built.

It also serves ordinary searches: a node fetches as many of its best hits as it has among the final ones with about 98%
probability. The expectation was that 7% of searches would still need a second phase; it was about 25%, probably because equal prices
tie by shard number, which is not binomial. Together with sharing one TCP connection for both directions, this was meant to halve
the packets and so the tunnels' CPU. **Wrong guess:** the tunnels used 0.6 to 0.7 cores before and after, because their cost follows
bytes, and search latency did not improve measurably. Both changes stay for the round trip that they save on a real network, which
was not measured.

## 3. A restart of all nodes filled the disks

The first node to become coordinator saw shards whose owner was gone and whose standby had not reported yet, and gave them to nodes
without their files. Those had no room, failed forever, and were never replaced, although a ready standby existed 15 s later.
Now no shard is copied while a member is silent, a returning node gets its shards back, and an open standby replaces an owner that
is still opening. Before: red for good. After: green in 39 s.

The simulation had not found this, because its caches are unbounded and a copy takes no time.

## 4. A short silence became a long outage

The tunnels sometimes delay one node's heartbeats for a second. The node was removed, closed its replicas, rejoined in the same
second and needed 20 s to open them again. When its neighbor met the same fate meanwhile, a shard had no replica. A removed node now
keeps its replicas open until it has rejoined and knows its new placement. A longer timeout was the alternative: it would delay
every real failover, and leave the 20 s in place.

When one store endpoint stalled, every WAL window filled, every node concluded that it had lost the store, and owners changed for
nothing. A node now first reads the object that the coordinator keeps writing.

## 5. Uploads starved the WAL

Writes stalled for 10 to 60 s at a time while searches continued. The stalled PUTs all went to one endpoint, whose connection showed a
smoothed round trip of 15 s and UDP receive-buffer drops in the tunnel.

- **Hedging made it permanent.** Every 8 MiB chunk was sent four times and restarted twice a second. Large requests now have two attempts
  and a doubling delay. That alone was not enough: the stalls remained.
- **The merge pause test showed the source.** Write p99 fell to 190-390 ms while merges were paused, and writes stopped within 10 s of
  resuming. Three merges and a flush could have 16 chunks in flight per shard, and a standby 12. The limit became two per kind of job, and later three.
  With it, 4 and 16 nodes held their rates for 3 minutes without a refusal, and 32 nodes loaded 240M rows. The 8 nodes held the peak for
  225 s and then stalled again, around two machines that were removed and rejoined repeatedly.

A congestion controller that shrinks the limit when WAL PUTs slow down would adapt to faster and slower networks. It was not built.

A standby keeps its memtables until it has downloaded the next manifest's files, so a large merge pushed it over the threshold of
three memtables and throttled all writers. The threshold is six now; [cluster-stability](cluster-stability.md) removes the coupling.

## 100 nodes

On 100 one-core VMs with a closed-loop reader per node, the coordinator's core was saturated by its tunnel (0.40) and by stolen time
(0.37), while the node itself used 0.10. Searches that gave up on a silent replica after 120 ms and started again kept the cluster
saturated. Only a query younger than 100 ms switches replicas now, and reports are 10 ms apart at 100 nodes instead of 6. That raised
the completed operations of the checker from 47,000 to 64,000, and did not end the saturation on those VMs. On one machine the same test
completes 311,000.

Creating a second index moved the owners of the first, because new owners were placed by replica count and then balanced by owner count.

## 32 nodes

The first load of 240M rows stopped at 101M, when the link to one of 24 store processes collapsed as described under 5. With the transfer
limit it took 433 s. At 1,000,000 writes/s the cluster then removed nodes 169 times in 3 minutes, and each removal pauses all writes.

At this point 8 nodes did not recover from a failure at the peak. [cluster-stability](cluster-stability.md) continues from here.
