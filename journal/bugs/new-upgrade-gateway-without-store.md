# During an upgrade, a gateway that could not read the store took no writes

**Found by** the election audit, as a regression from the [confirmation of writes](new-write-to-deleted-index-acknowledged.md). With one node on dd3df4c and 503 for one gateway's GETs, that gateway answered committed writes with 504 after 20 s.

**Cause.** A write needs a GET of the lease record. The alternative, a request to the coordinator, exists only from cluster version 3 on.

**First fix.** Below version 3, a write waits for its GET before it is sent, and gets 503 after the write timeout. It is then not applied, so a retry is safe.

**Second fix.** After 1 s without an answer, the gateway asks the coordinator to cancel a split that does not exist. That changes nothing, but a coordinator of `dd3df4c` too replies only once it has stored a new revision
by a conditional PUT of the lease record, which a replaced one cannot do. A later view of the same term gives the catalog version. No clock is involved.

**Not built.**
- Only a view from the coordinator as the alternative. It would again acknowledge writes to a deleted index while the voters' clocks have stopped.
- Failing `/_freshdex/ready` while the GETs fail. In an outage of the whole store, a load balancer would then remove every node that takes writes, although those still answer searches.

**Tests.** `gateway_without_lease_gets_takes_writes_during_an_upgrade` failed before. `write_to_a_deleted_index_is_not_acknowledged_during_an_upgrade_without_lease_gets` covers the replaced coordinator,
and `write_during_an_upgrade_is_refused_without_lease_gets_and_calls_to_the_coordinator` the 503. On real processes with a coordinator of `dd3df4c`, 71 of 105 bulks got 503; now none does, and the median is 0.4 s.

**Cost.** Until an upgrade is complete, each write takes one GET longer, plus up to 10 ms until the next shared one starts. That was not measured.
A node whose GETs fail makes the coordinator store and send up to four states a second; one whose GETs only take over 1 s, up to one.
