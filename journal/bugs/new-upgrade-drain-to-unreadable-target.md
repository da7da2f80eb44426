# During an upgrade, a drain to a node that cannot read the store stops writes

**Closed in 0.3.0** by 1692696a ("Stop running beside nodes of cluster version 2"), which ended its expected failure. The text below is from before that.

**Found by** the handover audit, on three nodes with the coordinator on `dd3df4c`. One new node's GETs and LISTs got 503, and the other new node drained. No write to the index succeeded through any node in 40 s.
Writes resumed within 1 s of the fault's end. Nothing is lost, and `dd3df4c` does the same.

**Cause.** This is [the takeover without reads](outage-05-takeover-without-reads.md), whose fix needs cluster version 3. Below it, `find_blocked_epoch` reports nothing and `choose_peer` finds no node for the comparison.

**No fix was tried.** An old coordinator does not know the report, and an old node does not know the probe. The node could claim a failure that the old coordinator knows, but without the comparison
every new node would do so during an outage of the whole store.

**Tests.** `known_issue_drain_target_without_reads_stops_writes_during_an_upgrade` holds the cluster at version 2. `drain_target_without_reads_is_replaced_after_an_upgrade` is its control.
