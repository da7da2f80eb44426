# Stability at the full peak

## Problem

Eight nodes took 250,000 writes/s and 15,000 searches/s, but one slow or lost node overloaded others until the cluster stopped
([full-peak](full-peak.md)). All runs below are on one set of VMs with 60M rows, and each is a single run. The machines' speed drifts
between runs, and several changes share a run, so the evidence for a change is mostly that its symptom disappeared.

## The network by itself

A one-byte TCP echo beside bulk senders, on four idle VMs, without Freshdex:

| Bulk traffic per VM | Send buffer limit | MB/s | Echo p99, ms | Retransmissions in 5 s |
|---|---|---|---|---|
| None | | | 4.5-7.4 | 0 |
| 6 connections | 4 MiB, the default | 92-315 | 226-339 | 426-2,675 |
| 6 connections | 1 MiB | 81-211 | 19-479 | 64-1,203 |
| 6 connections | 256 KiB | 82-272 | 12-26 | 0-5 |

So bursts fill a queue in the VMs' packet path, and a bound on the bytes in flight costs little throughput. A node needs about 100 MB/s
each way, which is near what the slower VMs can carry. What was tried on the cluster:

| Setting | Write p50 / p99, ms | Keyword p50 / p99, ms |
|---|---|---|
| 512 KiB send buffers everywhere | 176 / 610 | 26 / 177 |
| **Stores 256 KiB send and 384 KiB receive, nodes 1 MiB send** | 170 / 461 | 28 / 168 |
| The same with a minimum retransmission timeout of 20 ms | 180 / 483 | 30 / 179 |
| That with CUBIC instead of BBR | 334 / 950 | 65 / above 10,000 |
| Stores 128 KiB and 192 KiB | 293 / 1,253 | 50 / 606 |

The last three rows are from one of the four load generators. **Wrong guesses** about the remaining spikes of 100-200 ms:

- Packet loss and the 200 ms retransmission timeout. The receiver reported 1,591 of 1,593 retransmissions as duplicates.
- Disk write-back. The spikes did not coincide with it, and higher dirty limits changed nothing.
- Freeing and touching pages. Writing and deleting 600 MB files on an idle VM left the echo p99 at 4 ms.

A sleeping thread on a node woke at most 17 ms late, while an echo from there to an idle VM had a p99 of 24-201 ms. The delay is in the
packet path. Pacing transfers by the observed delay was considered and not built: the delay is always high here, so it would always choose the
lowest limit, which the last row above shows to be worse.

## What spread a failure

With the buffer limits alone, the code of [full-peak](full-peak.md) still collapsed within 70 s and averaged 146,000 writes/s.

| Symptom | Cause | Change |
|---|---|---|
| Four removals during the load, and more under the workload | Reports shared a connection with prepares and the stream | Four lanes. A wrong removal also raises the timeout to 1.8 s for a minute, which makes a real failure in that minute cost 0.8 s more |
| 429 for the first 30 s after a forced merge | A standby held its memtables while it downloaded the merge | It downloads during the upload, before the manifest. Installing family by family was rejected: the owner deletes runs that a mixed manifest would need |
| Full disks after an election | The new coordinator did not know which nodes had just left, and copied their shards | Every node derives the losses from the states that it adopts. Placement checks free space |

The next run held the peak for 180 s without a refusal, and the one after it survived a freeze, a power loss and a partition. Then:

| Symptom | Cause | Change |
|---|---|---|
| After a node's loss, searches took 5-20 s for three minutes | Its two neighbors served both of their shards for every search: 4.1 cores against 2. Reads then waited until their snapshots expired, and started again | A shard's only replica is spared its other shards. Gateways have a window of reads, and shed a standing queue. Two runs later: 1.7 and 2.2 cores, and a keyword p99 of 217 ms in the 30 s of the loss |
| A node frozen for 10 s needed 32 s to own a shard again | The owner dropped its stream at the next flush, so the node reopened | The stream is kept for 30 s, up to 512 MiB: 8 s. Opening itself fell from 13-20 s to 3-7 s ([row-directory](row-directory.md)) |
| An empty machine needed 144-158 s | It downloaded both shards at once, and opened a manifest that the download had made old | One large shard at a time, and further rounds until little is new: 58 s to the first shard and 108 s to both |
| Two nodes owned two shards, and two none | No single handover between neighbors evened them out | A search for a chain of handovers |
| A takeover replayed 6 s of WAL in 3.5 s | The standby lagged, and 32 GETs ran at a time | 128 after the first 32. The case did not recur, so the gain is not measured |
| A standby that had to reopen during a takeover delayed writes for 33 s | It still counted as open, so no other replica was chosen | It closes its engine and reports that. The gain is not measured |
| Single writes failed for minutes after a power loss | The load generator's idle connections to that machine looked open | It drops them after one fails |

The run directly after the read window was added was worse than the one before it: a freeze delayed searches by 2-3 s, and the coordinator's power
loss stopped everything for 6 s because of the lagging standby above. The next one, with the final buffer sizes, absorbed a freeze and the power loss of another node.

**The first version of the space check was wrong.** A new coordinator took a size that no owner had reported yet for zero. With 6 of the 8
nodes running, it gave two of them a third shard, their disks filled, and all writes stopped. An unknown size now waits for the report, a
node refuses a download that does not fit, and the coordinator moves such a standby. The simulation has a test for it.

## 32 nodes

The load of 240M rows removed no node, and took 732 s instead of 433 s with the smaller buffers. At 1,000,000 writes/s, in this order:

| Searches/s | Result |
|---|---|
| 15,000 | One VM retransmitted 1,170 packets a second and was removed twice. Writes took 10-20 s. Stopped after a minute |
| 2,000 | **Held for 70 s** without a refusal |
| 15,000 | Writes stopped almost entirely. Stopped after 35 s |
| 6,000 | A VM with 2.9 cores stolen was removed three times, then the coordinator's VM retransmitted 2,480 packets a second and lost its lease |
| 2,000, with the read window counted in shards | 534,000 writes/s over 180 s, in alternating good and stalled periods |
| 2,000, with pings on the coordination lane | The same pattern for 65 s |

The tunnel of each VM is one thread, and was 40-89% busy. When one saturates, its VM retransmits and saturates it further. The coordinator's
collapse suggested that congested links looked broken and were relayed through it, hence the last change. **Neither of the last two changes
showed a gain.** They stay because each bounds an amplification that the code has, not because they were measured to help.

## Open

These were open at `8485d08`. [congestion](congestion.md) continues with the first three, and [commit-latency](commit-latency.md) with the last.

- **The packet rate grows with the node count.** At 32 nodes each gateway sends a prepare and a decision to 31 peers for every batch. Longer
  dispatch intervals, or decisions that travel with the next prepare, would trade latency for packets.
- **One slow node delays every write.** Nothing moves shards away from a node that is slow but keeps reporting. A VM with 92% of its CPU time
  stolen was never removed, and the cluster acknowledged almost nothing. The coordinator could compare each owner's watermark lag with the others'.
- **An overloaded owner can stay overloaded.** In the last failure run, the neighbor of a frozen node took over a second shard and was saturated. The
  standbys of both its shards fell behind and reopened three times each, so it also served all their searches, and no handover was possible. About 5% of
  the writes were refused for four minutes, until that node was drained. An earlier run absorbed the same freeze in 5 s. Nothing slows writes or searches
  so that a standby can catch up; that is the next thing to build. Whether the node's CPU or its tunnel was the limit was not recorded.
- **Eight shards miss the write service level even on loopback**: 103-237 ms per window at 20,000 writes/s on one 8-core VM, and 100-199 ms with
  a 5 ms WAL interval at 1,100 PUT/s. The model's floor is 89 ms. Repeated segments would lower that by 5 ms, and exceed the byte budget
  ([wal-policy](wal-policy.md)). [commit-latency](commit-latency.md) has later measurements on 16 cores, which meet it.
