# One comparison for the store

## Problem

The coordinator compared the PUT latencies of nodes that send different requests: an owner's WAL segments with an idle node's probes below
`cluster/`. A store that was slow for one prefix made each owner unhealthy in turn. A store that was slow at random needed a model of
"erratic" clients with seven constants, which then hid real faults. Any standby with a backlog was blamed for it.

## Design

A node with an overdue PUT and one peer send the same PUT to the same directory at the same time, with one attempt each. If the store treats
them alike, either is as likely to be three times slower, whatever the distribution. So 24 losses without a win have a probability of 2^-24
for independent attempts. The PUT has a false `If-Match`, which makes it safe beside a log.

A standby is blamed only if a peer's download of the same chunk, or its disk, is three times faster. The verdict used to be what ended a
standby's admission pressure. That is now a rule of its own: above 0.5, a standby's pressure is ignored until it has ended.

An owner's uploads and disk are compared from three unflushed memtables on. Before, that began at six, where writes are already delayed.

| Option | Verdict |
|---|---|
| One hedged request per node, as for blocked owners | Rejected by reasoning. If half of all attempts are slow, one of two equal nodes often loses |
| A continuous stream of trials | Rejected by reasoning. It adds 50 PUT/s per node to a store that already throttles. A first round of three trials ends most comparisons |
| Dropping the verdict for standbys | Their shards would be yellow without a reason |

## Results

Expected failures of the simulation that now pass:

| Fault | Before |
|---|---|
| One node's PUTs fail while half of all PUTs are hedged | Found after 6-10 s; now within 5 s in 32 of 32 seeds |
| The store delays only WAL PUTs | The only owner was unhealthy |
| The store delays PUTs below `indexes/` during a split | Writes stopped |
| A drain while only the logs are slow | The shards returned to the draining node once |
| All downloads are slow | A standby was unhealthy, or writes got 429 for 10-18 s |

## Wrong guesses

- A trial beside the manifest missed a fault of the manifest's key. It now repeats the stored manifest to that key.
- Once its pressure was ignored, a standby whose downloads fail was reopened before its diagnosis. A reopening standby is now compared too.
- A fixed limit for the peer's disk missed a disk that was ten times slower than a busy one. Only the ratio counts now.

## Open

Round trips and packet loss are still compared by medians, and drains have their own rules for slow PUTs (`coordinator/exclusions.rs`).
An owner whose flushes lack CPU time is found only by its round trips or its apply lag.

## Thresholds of release 0.3.0

| Symptom | Compared | Margin | Must last |
|---|---|---|---|
| Slow round trips | The median that its peers measure | 60 ms | 1.5 s |
| Packet loss | The share of its packets that TCP repeats (`packet_loss_ratio`). A wrong MTU counts as a total loss | 2% | 1.5 s |
| Slow or failing PUTs | Once a PUT takes 250 ms, the node and a peer send equal PUTs beside it. The node must lose 24 times without a win | 0.4 s | 1 s |
| Apply lag | An owner and its standby apply the same batches | | 3 s |
| Download lag | A standby with a backlog and a peer download the same file, and write to their cache disks. A download without an answer for 10 s counts too | | 3 s |

A takeover has no deadline, because its duration depends on the shard's size. An owner is *blocked*, and loses that shard, if it cannot open it because of
its cache or a [quarantine](../docs/recovery.md#a-quarantined-replica). So is one that is three times slower than a peer at the same request:

| Request | Compared after |
|---|---|
| A read of the manifest or the log | 1.5 s |
| A download or upload of a table file | 10 s |
| An upload, once flushes are halfway to delaying writes, or in the final flush of a split | 2 s |
| A write of 4 MiB to the cache disk, in the same cases | 0.75 s |

An open standby takes over, if necessary a draining one. Without one, up to three further nodes are tried as standbys, one at a time.
Each further blocked owner gets more time, so one of them finishes on a slow store. A missing object moves nothing.
