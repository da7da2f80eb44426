# A stall of only the lease's key stops all searches (open)

**Found by** the nodes audit; release dd3df4c has it too. The store held every node's PUTs of `cluster/state` for 10 s, and searches waited 8.8 s. If it held all PUTs, none waited.

**Cause.** The coordinator resigns when a voter's probes succeed while the lease is not renewed. The probes have another key, and the successor needs the stalled one.

The health model was a second cause: it counted the stalled renewal as a slow PUT of the coordinator, which then resigned as unhealthy after 2.6 s.

**A failed attempt**, which was undone.
1. A node's second probe under a version of the record is a PUT of `cluster/state` with a false `If-Match`. It counts once the store answers 412; a 409 is retried.
   It is the only one on that key, because S3 can answer 409 to a concurrent renewal. The first probe would coincide with a voter's claim.
2. While a renewal has been pending for a lease duration, only the median of the coordinator's PUTs can make it a slow node. If only its own renewals fail, the voters' probes make it resign.

A store that answers a false condition at once, and stalls only the PUTs that it would apply, still causes the resignation: no harmless request tells that from a fault of the coordinator.

**A mistake.** The first version lowered the age that the coordinator reported for its pending PUT, which also made it too optimistic a reference for the other nodes.

**Model.** With a stall of only the key as a further fault, the isolation model holds for 3 and 4 nodes and any 3 faults (2.0 and 3.9 million states), with the same outage times.
With the old rule it has the outage, and an isolated node also evicts the majority when the stall ends.

**Why it was undone.** With both parts, 1,153 searches in a stall of 10 s all succeeded within 30 ms. But the election audit found that MinIO (RELEASE.2025-01-20) ignores `If-Match` on an absent key.
When `cluster/state` was deleted during an overdue renewal, the probe stored its own 5 bytes there, in 3 of 3 runs. The coordinator's PUT, which had the only copy of the record, then conflicted, and the cluster did not recover.
Reading the key first and sending its content would leave a race in which a late probe restores an outdated record. No probe writes that key now.

**Test.** `known_issue_stall_of_only_the_lease_key_stops_searches`.
