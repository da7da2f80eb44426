# Other object stores

A node ran only on S3's protocol, with a lease that is overwritten 6.7 times a second. Google Cloud Storage and R2 allow one write per
second and key, Azure has another protocol, and on Ceph 16 a node retried forever at start, because Ceph wants `If-Match` without quotes.

## The lease under a limit per key

| Option | Cost | Chosen |
|---|---|---|
| Rotate the record over several keys | A conditional PUT of one key no longer fences; a new format and a new proof | No; not built |
| A lease of 3 s on such stores | Every failover waits for it, and all nodes must agree on the value for safety | No; not built |
| Renew once a second, and let the voters extend the lease between the PUTs | A state change waits up to a second | Yes |

The voters already extended the lease through a store stall, so the third option changes no rule of safety and no format. The safety model
lets a PUT happen at any time, and covers it. Only rates change: the clock lead and the time until a renewal is overdue grow by the interval,
a probe that the limit has delayed counts five times, and a voter that refuses connections is dropped at the next PUT. Nodes that disagree about the
limit lose only availability.

The availability model was given these rules (ticks of 100 ms, no latency). No isolated node evicts a majority with 3 nodes and any 3 faults
(4.1M states), or 4 nodes and any 2. A healthy majority is served within 2.8 s of the last fault, against 1.6 s without the limit. Three mutations
(no quorum for a claim, no resignation, probes by GET) each still give a counterexample.

The client reports a 429 on such a store as a conflict. The caller then reads the object back, as after S3's 409, so a lost reply or a race for
a seal costs a GET and not a second.

## Pauses of writes

The roofline for a killed owner under the limit is two waits: up to 1 s for the lease record, and 1 s between the manifest's claim and its
epoch ends. A killed coordinator adds its claim. Three nodes and shards; 16 seeds of the simulation, and 4 kills each of an unoptimized build on a
busy machine (`freshdex check --scenario failover --shards 3 --store-flags ...`).

| Store | Killed | Simulation | Processes | Target |
|---|---|---|---|---|
| S3's latency | An owner | 0.57-0.82 s | 0.25-0.85 s | 1.5 s |
| | The coordinator | | 0.56-1.47 s | |
| The limit, 20-80 ms | An owner | 1.2-2.3 s | 0.43-2.06 s | 3 s |
| | The coordinator | | 1.2-3.4 s | 6 s |
| Both | An owner | | 1.5-2.0 s | |
| | The coordinator | 2.3-3.6 s | 2.6-3.8 s | 6 s |

An owner that has committed a flush just before its death can add a third wait. Storing the epoch ends off the critical path would save a second.

## The start-up test

It moved from the cluster crate into the client, where one attempt's answer is visible: the hedged store retries a conflict whose condition
holds, which is why Ceph looked like an outage. The quotes are removed from each response's ETag, because the request's `If-Match` is signed
before the transport sees it. `object_store` sends no checksum to Azure or Google, so the transport adds one, and signs the request again for
Azure's Shared Key.

## What failed

- Eight racing writers per key took over 30 s on SeaweedFS, whose writers poll a lock about every 2 s. Four writers, with the races for both
  conditions side by side, take about 7 s.
- The simulation's 15 s for a recovery did not hold under the limit at first. After a restart, a seed with 12 shards was still balancing them, at 1.2-2.3 s
  per move. The bound was tripled for such stores until release 0.4.0, and is 15 s again.
- Azurite has one thread. With too little CPU time it leaves new connections waiting, the nodes diagnose each other and hand the lease around,
  and a recovery took up to 77 s. At a higher priority it took 2 s on the same busy machine.
- Azurite answers 500 to `x-ms-content-crc64`, which was retried as an outage.
- A node's periodic registration and its probe write the same key. Under the limit the registration won each second, and a lone node needed
  over 20 s for its four probes. The random simulation found it; the model, which has no registration, did not. Postponing the registration from a probe's
  start still failed in 1 of 480 seeds, so it now waits for as long as a probe is in flight.
- Comparisons of a node's PUTs with a peer's write the same key at the same time. The loser would have waited a second and looked slow, so a
  refusal for the limit counts as an answer there.
- A fast overwrite proves nothing on Google Cloud Storage or R2 if they tolerate bursts, so both are recognized by name.

## The start-up test and responses of proxies

| Test | Result |
|---|---|
| An upload whose body is altered | The cheapest checksum that the store verifies: a CRC, SHA-256, a signed payload or `Content-MD5`. `AWS_CHECKSUM_ALGORITHM` overrides it. A node warns if there is none |
| Immediate overwrites | Whether the store has a limit per key. Google Cloud Storage and R2 are assumed to have it |
| Four writers race to create, and to replace, each of three objects | The node stops unless at most one succeeds, and GET and LIST, also with an offset, show it. `If-Match` is tried with the ETag's quotes, then without |
| Deletion | Without `DeleteObjects`, objects are deleted one by one |

A node follows no redirect, so the endpoint must serve the bucket itself. It retries a request whose 2xx response is not that of a store: a body after a PUT,
an object of type `text/html`, a listing of another format, or a response without the request id that earlier ones had. If that header disappears, the node accepts such
responses once it has written and read back a probe without it.
