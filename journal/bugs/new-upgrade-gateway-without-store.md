# During an upgrade, a gateway that cannot read the store takes no writes (open)

**Found by** the election tester, as a regression from the [confirmation of writes](new-write-to-deleted-index-acknowledged.md). With one node on dd3df4c and 503 for one gateway's GETs, that gateway answered committed writes with 504 after 20 s.

**Cause.** A write needs a GET of the lease record. The alternative, a request to the coordinator, exists only from cluster version 3 on.

**Partial fix.** Below version 3, a write waits for its GET before it is sent, and gets 503 after the write timeout. It is then not applied, so a retry is safe.

**Not built.**
- A view from the coordinator as the alternative. It would again acknowledge writes to a deleted index while the voters' clocks have stopped.
- Failing `/_freshdex/ready` while the GETs fail. In an outage of the whole store, a load balancer would then remove every node that takes writes, although those still answer searches.

**What remains.** Such a node stays ready if only its GETs fail, and refuses all writes.

**Tests.** `write_during_an_upgrade_is_refused_while_gets_of_the_lease_fail`, and `known_issue_gateway_without_lease_gets_stays_ready_during_an_upgrade`.

**Cost.** Until an upgrade is complete, each write takes one GET longer, plus up to 10 ms until the next shared one starts. That was not measured.
